//! The accept queues of a port, and the input that waits in them and in sockets.

use std::io::Write;
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use dalton_admission::{InputMonitor, Listener, MEMORY_BUDGET_BYTES, Origins, Thread};
use futures_util::FutureExt;
use socket2::{Domain, Socket, Type};
use tokio::io::AsyncReadExt;

fn open_connection(address: SocketAddr, source: IpAddr) -> TcpStream {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None).unwrap();
    // A reset leaves no port in `TIME_WAIT`.
    socket.set_linger(Some(Duration::ZERO)).unwrap();
    socket.bind(&SocketAddr::new(source, 0).into()).unwrap();
    socket.connect(&address.into()).unwrap();
    socket.into()
}

fn create_listener(address: &str, origins: &Origins, max_count: usize) -> (Listener, u16) {
    let socket = TcpListener::bind(address).unwrap();
    let port = socket.local_addr().unwrap().port();
    (Listener::new(socket, origins.clone(), max_count).unwrap(), port)
}

#[tokio::test]
async fn a_new_connection_overtakes_the_queued_ones_of_another_address() {
    let [first, second]: [IpAddr; 2] = [[127, 0, 0, 1], [127, 0, 0, 2]].map(Into::into);
    let mut cases = vec![("127.0.0.1:0", first)];
    if TcpListener::bind("[::1]:0").is_ok() {
        cases.extend([("[::]:0", first), ("[::]:0", "::1".parse().unwrap())]);
    }
    for (listen_address, flooder) in cases {
        let (mut listener, port) = create_listener(listen_address, &Origins::default(), 1024);
        let open_connections =
            |count| (0..count).for_each(|_| drop(open_connection((flooder, port).into(), flooder)));
        open_connections(101);
        for _ in 0..100 {
            listener.accept_connection().await;
        }
        open_connections(500);
        let _connection = open_connection((first, port).into(), second);
        let mut addresses = Vec::new();
        for _ in 0..502 {
            addresses.push(listener.accept_connection().await.1.origin.get_address());
        }
        let index = addresses.iter().position(|&address| address == second).unwrap();
        assert!(index < 100, "{index} connections of {flooder} came first on {listen_address}");
        assert!(TcpListener::bind((first, port)).is_err(), "another node can bind the port");
    }
}

#[tokio::test]
async fn input_counts_as_waiting_from_its_arrival_until_the_read_after_its_own() {
    let monitor = Arc::new(InputMonitor::new().unwrap());
    let origins = Origins::with_monitor(monitor.clone());
    let (mut listener, port) = create_listener("127.0.0.1:0", &origins, 1);
    let is_waiting_since = |time| {
        monitor.sample_sockets();
        origins.bid_waits.find_first_start().is_some_and(|started_at| started_at < time)
    };
    let mut client = TcpStream::connect(("127.0.0.1", port)).unwrap();
    assert!(is_waiting_since(Instant::now()), "in the accept queue");
    let (mut socket, permit) = listener.accept_connection().await;
    let idle_at = Instant::now();
    assert!(!is_waiting_since(idle_at), "an idle connection");

    client.write_all(&[1]).unwrap();
    let sent_at = Instant::now();
    socket.get_stream().readable().await.unwrap();
    assert!(is_waiting_since(sent_at), "in the socket");
    assert_eq!(socket.read(&mut [0; 2]).await.unwrap(), 1);
    assert!(is_waiting_since(sent_at), "read, but not decoded");
    assert!((idle_at..sent_at).contains(&permit.origin.get_arrival_time()));
    assert!(socket.read_u8().now_or_never().is_none());
    assert!(!is_waiting_since(Instant::now()), "decoded");
}

#[tokio::test]
async fn a_pause_of_the_monitor_counts_as_a_wait_only_with_input() {
    let origins = Origins::with_monitor(Arc::new(InputMonitor::new().unwrap()));
    let (_listener, port) = create_listener("127.0.0.1:0", &origins, 1);
    for has_input in [false, true] {
        let _client = has_input.then(|| TcpStream::connect(("127.0.0.1", port)).unwrap());
        let paused_at = Instant::now();
        std::thread::sleep(Duration::from_millis(50));
        assert_eq!(origins.bid_waits.find_first_start().unwrap() < paused_at, has_input);
    }
}

#[tokio::test]
async fn a_refused_connection_counts_as_a_refused_bid() {
    let origins = Origins::default();
    let (mut listener, port) = create_listener("127.0.0.1:0", &origins, 1);
    let mut connections = Vec::new();
    for is_refused in [false, true] {
        let client = TcpStream::connect(("127.0.0.1", port)).unwrap();
        let (socket, permit) = listener.accept_connection().await;
        assert_eq!(permit.is_refused, is_refused);
        assert_eq!(origins.bid_waits.take_first_refusal().is_some(), is_refused);
        connections.push((client, socket, permit.origin.start_request(), permit));
    }
}

#[tokio::test]
async fn only_an_evicted_connection_counts_as_a_refused_bid() {
    let origins = Origins::default();
    let (mut listener, port) = create_listener("127.0.0.1:0", &origins, 2);
    let mut permits = Vec::new();
    for _ in 0..3 {
        let _client = TcpStream::connect(("127.0.0.1", port)).unwrap();
        permits.push(listener.accept_connection().await.1);
    }
    let _memory = permits[1].origin.reserve_memory(MEMORY_BUDGET_BYTES + 1);
    for (permit, is_evicted) in permits.into_iter().zip([true, true, false]) {
        permit.run_connection(Thread::Http, async {}).await;
        assert_eq!(origins.bid_waits.take_first_refusal().is_some(), is_evicted);
    }
}
