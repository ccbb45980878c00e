//! Readers cost the protocol thread nothing, and do not displace each other.

use std::sync::mpsc;
use std::time::Duration;

use dalton_client::protocol::{Query, QueryError, Reply, Request, StateQuery, encode_frame};
use dalton_types::{Height, Signer};
use dalton_validator::StateMachine;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::harness::{Cluster, wait_until};
use crate::interception::replace_actions;

#[tokio::test]
async fn queries_are_answered_while_the_protocol_thread_is_blocked() {
    let mut cluster = Cluster::create(1, |_| {});
    // The thread confirms each request, and blocks until the request's own channel closes.
    let (block_sender, block_requests) =
        mpsc::channel::<(oneshot::Sender<()>, mpsc::Receiver<()>)>();
    let poll_action = replace_actions(move |validator| {
        let action = validator.poll_action();
        if action.is_none()
            && let Ok((confirmation, release)) = block_requests.try_recv()
        {
            let _ = (confirmation.send(()), release.recv());
        }
        action
    });
    cluster.start_node(0, Some(poll_action));
    cluster.wait_for_status(0, |status| status.is_current).await;
    let id = cluster.commit_transfers(1).await[0].0.get_id();
    let public_key = cluster.chain.account_keys[1].get_public_key();
    let create_queries = |height| {
        [
            Query::Status,
            Query::ReplicationStatus,
            Query::ClockStatus,
            Query::Archives,
            Query::Transaction(id),
            Query::Account { public_key, height },
            Query::State { query: StateQuery::AccountProfile(public_key), height },
        ]
    };
    for index in 0..create_queries(Height(0)).len() {
        // On a slow host the status can become too old first, and then the query waits.
        wait_until(async || {
            let mut connection = cluster.open_connection(0).await;
            let query = create_queries(connection.get_status().await.committed_height)[index];
            let ((confirmation, confirmed), (_release, released)) =
                (oneshot::channel(), mpsc::channel());
            block_sender.send((confirmation, released)).unwrap();
            confirmed.await.unwrap();
            let reply = timeout(Duration::from_millis(500), connection.send_query(query)).await;
            reply.is_ok_and(|reply| !matches!(reply, Reply::Failed(_)))
        })
        .await;
    }
}

#[tokio::test]
async fn a_stream_beyond_the_limit_is_refused_and_displaces_no_active_one() {
    let cluster = Cluster::start(1).await;
    let request =
        Request::StreamBlocks { request_id: 1, first_height: Height(1), include_entries: false };
    let (mut connections, mut readers) = (Vec::new(), tokio::task::JoinSet::new());
    for _ in 0..257 {
        connections.push(cluster.open_connection(0).await);
    }
    let mut newcomer = connections.pop().unwrap();
    for mut connection in connections {
        connection.send_bytes(&encode_frame(&request)).await;
        assert!(matches!(connection.read_reply().await, Reply::Block(_)));
        readers.spawn(async move { while let Reply::Block(_) = connection.read_reply().await {} });
    }
    newcomer.send_bytes(&encode_frame(&request)).await;
    assert_eq!(newcomer.read_reply().await, Reply::Failed(QueryError::Overloaded));
    assert!(readers.try_join_next().is_none(), "an active stream has ended");
}
