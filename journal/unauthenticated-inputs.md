# State that one peer could set

Three faults had one cause: a value that a single peer chooses was used as if it were authenticated.
The chaos behaviours did not find them. Each was found by reading the code.

| Value | Effect of one Byzantine validator | Rule now |
| --- | --- | --- |
| A stream's last sequence number | It forwarded 64 unsigned chunks on an idle stream. They expired unverified, and the owner's next 64 chunks were refused. In a component test the next batch never assembled. | A stream rewinds when a chunk beyond the last authenticated one expires. Forwarded chunks are verified unless their owner uses relays. |
| The wait of a message for the protocol thread | The inbox queues a flooder behind its own messages. The longest wait of any message throttled admission, postponed repairs and counted as an overload. This was not reproduced on processes. | Only the wait that more than `f` stake reaches counts. |
| The header of a fetched block, in the prototype that prepared on the proposal | The prepare certificate no longer covered the header, but a fetched header still counted as certified. A forged one would have halted its recipient. | The prototype is removed. A new attempt must treat such a header as unproven. |

The tests of forged chunks had always sent the real chunks at once, so the conflict exposed the forger.
A test of lazy verification must also let the unverified state expire.

Verifying every forwarded chunk is simpler, but costs a signature check per relayed packet. That option was not measured.
