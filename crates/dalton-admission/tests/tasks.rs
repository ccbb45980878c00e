//! The turns and the memory budget of clients' tasks.

use std::cell::Cell;
use std::future::poll_fn;
use std::io::Write;
use std::pin::Pin;
use std::rc::Rc;
use std::task::Poll;
use std::time::{Duration, Instant};

use dalton_admission::{Listener, MEMORY_BUDGET_BYTES, Origin, Origins, Slots, Thread};
use tokio::io::{AsyncRead, ReadBuf};
use tokio::task::{LocalSet, yield_now};

fn create_origin(origins: &Origins, address_byte: u8) -> Origin {
    origins.create_origin([192, 0, 2, address_byte].into(), Instant::now())
}

#[tokio::test]
async fn a_task_overtakes_the_ready_tasks_of_another_address() {
    let (origins, tasks, step_count) = (Origins::default(), LocalSet::new(), Rc::new(Cell::new(0)));
    for _ in 0..1000 {
        let step_count = step_count.clone();
        tasks.spawn_local(create_origin(&origins, 1).run_task(Thread::Clients, async move {
            std::thread::sleep(Duration::from_micros(300));
            step_count.update(|count| count + 1);
        }));
    }
    let task =
        tasks.spawn_local(create_origin(&origins, 2).run_task(Thread::Clients, async move {
            yield_now().await;
            step_count.get()
        }));
    let earlier_count = tasks.run_until(task).await.unwrap().unwrap();
    assert!(earlier_count < 50, "{earlier_count} tasks of the other address ran first");
    tasks.await;
}

#[tokio::test]
async fn a_full_budget_ends_the_tasks_of_the_largest_address_only() {
    let origins = Origins::default();
    let [largest, other] = [1, 2].map(|address_byte| create_origin(&origins, address_byte));
    let _older_memory = other.reserve_memory(MEMORY_BUDGET_BYTES / 8 * 3);
    let task = tokio::spawn(largest.run_task(Thread::Http, std::future::pending::<()>()));
    let free_bytes = MEMORY_BUDGET_BYTES / 8 * 5 - 4096;
    let memory = largest.reserve_memory(free_bytes);
    yield_now().await;
    assert!(!largest.is_evicted(), "one address may use what is idle");

    let _newer_memory = other.reserve_memory(4096);
    assert_eq!(task.await.unwrap(), None);
    drop(memory);
    let _whole_budget = other.reserve_memory(free_bytes);
    assert!(!other.is_evicted());
}

#[test]
fn a_full_budget_evicts_a_stalled_connection_before_an_idle_or_a_larger_active_one() {
    let origins = Origins::default();
    let connections = [(); 3].map(|()| create_origin(&origins, 1));
    let [idle, stalled, active] = &connections;
    let _held = [idle.reserve_memory(4096), stalled.reserve_memory(MEMORY_BUDGET_BYTES / 4)];
    for _ in 0..100 {
        drop(active.reserve_memory(MEMORY_BUDGET_BYTES / 2));
    }
    let _reply = active.reserve_memory(MEMORY_BUDGET_BYTES / 4 * 3);
    assert_eq!(connections.each_ref().map(Origin::is_evicted), [false, true, false]);
}

#[test]
fn successive_newcomers_find_the_only_idle_holder_among_many() {
    let (origins, slots) = (Origins::default(), Slots::for_connections(1000));
    let acquire_slot = |index| {
        let origin = create_origin(&origins, 1);
        (slots.acquire_slot(&origin).unwrap(), (index != 900).then(|| origin.start_request()))
    };
    let _holders: Vec<_> = (0..1000).map(acquire_slot).collect();
    assert!((0..4).any(|_| slots.acquire_slot(&create_origin(&origins, 1)).is_some()));
}

#[tokio::test]
async fn input_without_a_request_is_read_in_several_turns() {
    const INPUT_BYTES: usize = 48 << 10;
    let socket = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut client = std::net::TcpStream::connect(socket.local_addr().unwrap()).unwrap();
    client.write_all(&[0; INPUT_BYTES]).unwrap();
    let (mut socket, _permit) =
        Listener::new(socket, Origins::default(), 1).unwrap().accept_connection().await;
    socket.get_stream().readable().await.unwrap();
    let (mut bytes, mut read_bytes) = ([0; 4096], 0);
    poll_fn(|context| {
        while let mut buffer = ReadBuf::new(&mut bytes)
            && Pin::new(&mut socket).poll_read(context, &mut buffer).is_ready()
        {
            read_bytes += buffer.filled().len();
        }
        Poll::Ready(())
    })
    .await;
    assert!(read_bytes < INPUT_BYTES, "one turn read {read_bytes} bytes");
}
