"""Runs the client's coroutines for blocking callers.

An event loop can cancel a request to a node that stalls, which a thread per request cannot.
"""

import asyncio
import math
import ssl
import threading
from collections.abc import AsyncGenerator, Coroutine, Generator
from concurrent.futures import Future
from typing import Any, TypeVar

from .errors import DaltonError
from .transport import Transport

T = TypeVar("T")


class Runner:
    """An event loop on a daemon thread, with the connections that belong to it."""

    def __init__(self, tls_context: ssl.SSLContext | None) -> None:
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._run_loop, name="dalton-ledger", daemon=True)
        self._lock = threading.RLock()
        self._is_closed = False
        self._thread.start()

        async def create_transport() -> Transport:
            return Transport(tls_context)

        self.transport = self.run(create_transport())

    def run(self, coroutine: Coroutine[Any, Any, T]) -> T:
        future = self._start_task(coroutine)
        try:
            return future.result()
        finally:
            # Stops the requests after a KeyboardInterrupt.
            future.cancel()

    def iterate(self, values: AsyncGenerator[T, None]) -> Generator[T, None, None]:
        """`values` must not end. It is closed with the returned generator, or with the loop."""
        lock = asyncio.Lock()

        async def get_next() -> T:
            async with lock:
                return await anext(values)

        # asyncio would close `values` and the generators within it concurrently, which fails.
        async def close_when_cancelled() -> None:
            try:
                await asyncio.sleep(math.inf)
            finally:
                async with lock:
                    await values.aclose()

        closer = self._start_task(close_when_cancelled())
        try:
            while True:
                yield self.run(get_next())
        finally:
            closer.cancel()

    def close(self) -> None:
        """Must be called once. The garbage collector may call it on the loop's own thread."""
        with self._lock:
            self._is_closed = True
            self._loop.call_soon_threadsafe(self._loop.stop)
        if threading.current_thread() is not self._thread:
            self._thread.join()

    def _start_task(self, coroutine: Coroutine[Any, Any, T]) -> Future[T]:
        with self._lock:
            # The thread does not survive a fork.
            if self._is_closed or not self._thread.is_alive():
                coroutine.close()
                raise DaltonError("the client is closed, or belongs to the parent process")
            return asyncio.run_coroutine_threadsafe(coroutine, self._loop)

    def _run_loop(self) -> None:
        # Leaving the context closes the remaining streams and the loop.
        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.get_loop().run_forever()
            runner.run(self._stop_tasks())

    async def _stop_tasks(self) -> None:
        # A task may start another while it ends.
        while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
        await self.transport.close()
