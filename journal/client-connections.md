# Connecting wherever curl does

**Problem.** The connect timeout of 3 s included the name lookup, so with a first name server down no attempt ever finished. nginx delayed the block stream by a median of 152 ms.
Behind a proxy, errors hid the HTTP status and printed the URL's password.

**Names.** A longer timeout alone would charge every new connection 5 s, and over HTTP a bid often needs a new connection. So a client keeps the last answer, uses it at once
and renews it on a thread. It also remembers the address that worked.

**Certificates.** `webpki` refuses what `openssl req -x509` makes by default: it is marked as an authority, and has no alternative name. Both are now accepted if that exact certificate is
trusted. Its key could certify any name anyway. A certificate that an authority issued with only a common name is still refused, unlike in curl.

**Passwords.** `Endpoint` prints itself without one. Three other paths quoted it: the HTTP library's errors, the argument parser's, and the JSON parser's. An error's body is
not shown, because a proxy's page can repeat the request.

Seconds for a new Python client on a busy host, with one validator, one run each:

| Path | First lookup | Then a transfer | Then the next block |
| --- | --- | --- | --- |
| nginx with only `proxy_pass` | 0.02 | 0.11 | 0.02 |
| The same with TLS | 0.10 | 0.05 | 0.07 |
| nginx that ignores `X-Accel-Buffering` | 0.02 | 0.13 | 0.96 |
| A name whose IPv6 address is silent | 0.34 | 0.11 | 0.07 |
| A name whose first IPv4 address is silent | 6.03 | 0.13 | 0.12 |
| `ALL_PROXY=socks5h://`, and a name that only the proxy knows | 0.11 | 0.21 | 0.13 |
| `http_proxy`, and such a name | 0.02 | 0.08 | 0.02 |

**Dropped within a frame.** The check for dropped connections was off while a frame was incomplete, to protect long transfers. It now starts once the frame has not grown for 1 s.
