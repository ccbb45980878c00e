//! The allocator's settings, and the memory that is kept resident for bursts.
//!
//! A virtual machine may get each page from its host only on first use. A burst would then stall
//! the protocol thread for hundreds of milliseconds. See `journal/fair-capacity.md`.

use std::ffi::c_long;
use std::hint::black_box;

use dalton_node_runtime::{NodeError, ThreadGroup, ThreadPriority};

/// With the default of 1 s, mimalloc returns each block's buffers to the kernel, which zeroes them
/// again for the next block. It waits four times this long for whole arena pages.
const PURGE_DELAY_MS: c_long = 15_000;
const PURGE_DISABLED: c_long = -1;
/// Small enough to come from an arena, to which it returns for any thread's use.
const CHUNK_MIB: u32 = 4;

/// Call this before the node allocates its state.
pub fn configure_allocator(reserved_memory_mib: u32) {
    let delay_ms = if reserved_memory_mib == 0 { PURGE_DELAY_MS } else { PURGE_DISABLED };
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, delay_ms);
}

/// Writes to `size_mib` of free memory in the background, and leaves it with the allocator.
pub fn reserve_memory(threads: &mut ThreadGroup, size_mib: u32) -> Result<(), NodeError> {
    threads.spawn_thread("prefault", ThreadPriority::Low, move || {
        let allocate_chunk = |_| vec![1_u8; (CHUNK_MIB as usize) << 20];
        black_box((0..size_mib.div_ceil(CHUNK_MIB)).map(allocate_chunk).collect::<Vec<_>>());
        Ok(())
    })
}
