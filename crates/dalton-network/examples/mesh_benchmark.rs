//! Measures a mesh of 64 endpoints in one process under the traffic of 40,000 tx/s.
//!
//! Usage: `mesh_benchmark direct|emulated CHUNK_INTERVAL_MS`. Each endpoint broadcasts 156 KB/s in
//! chunks, two votes per 150 ms and a heartbeat per 200 ms. The emulated run ends with a partition.

use std::net::UdpSocket;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, LazyLock};
use std::thread::sleep;
use std::time::{Duration, Instant};

use bytes::Buf;
use dalton_network::{
    EmulationConfig, LinkConditions, LinkEmulator, Network, NetworkConfig, NetworkEvent, Priority,
    RawInstant,
};
use dalton_types::ValidatorIndex;
use dalton_types::testing::TestChain;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

const ENDPOINT_COUNT: usize = 64;
const LOAD_DURATION: Duration = Duration::from_secs(10);
/// Priority, length and interval in milliseconds.
const CONTROL_STREAMS: [(Priority, usize, u64); 3] =
    [(Priority::Control, 130, 150), (Priority::Control, 130, 150), (Priority::Control, 100, 200)];

static STARTED_AT: LazyLock<RawInstant> = LazyLock::new(RawInstant::now);
/// Session ends that are up. A full mesh has one per ordered pair.
static SESSION_END_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Per frame, in microseconds: `received_at` minus the send time and the configured delay, and
/// the handler's call time minus `received_at`.
type Samples = Arc<Mutex<Vec<[u128; 2]>>>;

/// Returns 0.5 to 162.5 ms: six regions in a row, with a longest round trip of 325 ms.
fn get_delay(source: usize, destination: usize) -> Duration {
    let distance = (source % 6).abs_diff(destination % 6) as u64;
    // The last term keeps the frames of one region from sharing a timer wake-up.
    Duration::from_micros(500 + distance * 32_000 + ((source * 7 + destination) % 21) as u64 * 100)
}

fn start_endpoint(config: NetworkConfig, socket: UdpSocket, index: usize) -> (Network, Samples) {
    let (samples, is_emulated) = (Samples::default(), config.emulator.is_some());
    let handler_samples = samples.clone();
    let handle_event = move |event| match event {
        NetworkEvent::Connected(_) => _ = SESSION_END_COUNT.fetch_add(1, SeqCst),
        NetworkEvent::Disconnected(_) => _ = SESSION_END_COUNT.fetch_sub(1, SeqCst),
        NetworkEvent::LinkStatuses(_) | NetworkEvent::ConfigurationProof(_) => {}
        NetworkEvent::Frame(mut frame) => {
            let sent_at = *STARTED_AT + Duration::from_nanos(frame.payload.get_u64_le());
            let due_at = sent_at + get_delay(frame.sender.to_usize(), index) * is_emulated.into();
            let sample = [frame.received_at - due_at, RawInstant::now() - frame.received_at];
            handler_samples.lock().push(sample.map(|duration| duration.as_micros()));
        }
    };
    (Network::start(config, socket, handle_event).unwrap(), samples)
}

fn generate_load(network: &Network, chunk_interval_ms: u64) {
    let mut streams = CONTROL_STREAMS.to_vec();
    streams.push((Priority::Datagram, 156 * chunk_interval_ms as usize, chunk_interval_ms));
    let (sender, started_at) = (network.get_sender(), Instant::now());
    let draw_phase =
        |(_, _, interval_ms)| Duration::from_millis(interval_ms).mul_f64(rand::random());
    let mut due_times: Vec<_> =
        streams.iter().map(|&stream| started_at + draw_phase(stream)).collect();
    while started_at.elapsed() < LOAD_DURATION {
        let index = (0..streams.len()).min_by_key(|index| due_times[*index]).unwrap();
        let (priority, length, interval_ms) = streams[index];
        sleep(due_times[index].saturating_duration_since(Instant::now()));
        due_times[index] += Duration::from_millis(interval_ms);
        let mut payload =
            ((RawInstant::now() - *STARTED_AT).as_nanos() as u64).to_le_bytes().to_vec();
        payload.resize(length, 0);
        sender.broadcast_frame(priority, payload.into()).unwrap();
    }
}

fn wait_for_session_ends(expected_count: usize) -> Duration {
    let started_at = Instant::now();
    while SESSION_END_COUNT.load(SeqCst) != expected_count {
        sleep(Duration::from_millis(1));
    }
    started_at.elapsed()
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

fn measure_partition(emulators: &[LinkEmulator]) {
    let set_partition = |is_cut| {
        for (index, emulator) in emulators.iter().enumerate() {
            for peer in (0..ENDPOINT_COUNT).filter(|peer| peer % 2 != index % 2) {
                emulator.set_cut(ValidatorIndex(peer as u16), is_cut).unwrap();
            }
        }
    };
    set_partition(true);
    let detection = wait_for_session_ends(ENDPOINT_COUNT * (ENDPOINT_COUNT / 2 - 1));
    sleep(Duration::from_secs(2));
    set_partition(false);
    let recovery = wait_for_session_ends(ENDPOINT_COUNT * (ENDPOINT_COUNT - 1));
    println!("partition: all detected after {detection:.2?}, all reconnected after {recovery:.0?}");
}

fn main() {
    let get_argument = |index| std::env::args().nth(index).unwrap_or_default();
    let (is_emulated, chunk_interval_ms) = match (&*get_argument(1), get_argument(2).parse()) {
        (mode @ ("direct" | "emulated"), Ok(interval_ms @ 1..=1000)) => {
            (mode == "emulated", interval_ms)
        }
        _ => return eprintln!("usage: mesh_benchmark direct|emulated CHUNK_INTERVAL_MS"),
    };
    let chain = TestChain::new(&[1; ENDPOINT_COUNT], 1);
    let sockets = [(); ENDPOINT_COUNT].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let addresses = sockets.each_ref().map(|socket| socket.local_addr().unwrap().to_string());
    let (mut endpoints, mut emulators) = (Vec::new(), Vec::new());
    for (index, socket) in sockets.into_iter().enumerate() {
        let key = chain.validator_keys[index].clone();
        let mut config = NetworkConfig::new(chain.context.clone(), key, addresses.to_vec());
        let links = chain.context.validators.iter_indexes().map(|peer| {
            let delay_ms = get_delay(peer.to_usize(), index).as_secs_f64() * 1e3;
            LinkConditions { peer, delay_ms, ..LinkConditions::default() }
        });
        let emulation = EmulationConfig { links: links.collect() };
        config.emulator = is_emulated.then(|| LinkEmulator::new(&emulation).unwrap());
        emulators.extend(config.emulator.clone());
        endpoints.push(start_endpoint(config, socket, index));
    }
    wait_for_session_ends(ENDPOINT_COUNT * (ENDPOINT_COUNT - 1));

    let cpu_time_before = read_cpu_time();
    std::thread::scope(|scope| {
        endpoints
            .iter()
            .for_each(|(network, _)| _ = scope.spawn(|| generate_load(network, chunk_interval_ms)));
    });
    let endpoint_seconds = LOAD_DURATION.as_secs_f64() * ENDPOINT_COUNT as f64;
    let cores = (read_cpu_time() - cpu_time_before).as_secs_f64() / endpoint_seconds;
    let mut samples: Vec<_> = endpoints.iter().flat_map(|(_, own)| own.lock().clone()).collect();
    let frame_rate = samples.len() as f64 / endpoint_seconds;
    println!("per endpoint: {cores:.3} cores, {frame_rate:.0} frames/s received");
    for (column, name) in ["arrival error", "handler lag"].into_iter().enumerate() {
        samples.sort_unstable_by_key(|sample| sample[column]);
        let [p1, p50, p99] = [1, 50, 99].map(|rank| samples[samples.len() * rank / 100][column]);
        println!("{name}: p1 {p1} us, p50 {p50} us, p99 {p99} us");
    }
    if is_emulated {
        measure_partition(&emulators);
    }
}
