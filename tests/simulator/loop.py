"""Virtual time. Each simulated process is an event loop, and one scheduler runs them all in a fixed order."""

from __future__ import annotations

import asyncio
import contextlib
import heapq
import math
import select
from collections.abc import Callable, Iterator
from itertools import count
from typing import TYPE_CHECKING, Any

from greenlet import getcurrent, greenlet

from livesteer.model.errors import SteeringError

if TYPE_CHECKING:
    from tests.simulator.network import Network

EVENT_S = 1e-6  # each callback takes this long, so even a loop that never sleeps meets its deadline
EVENTS_MAX = 1_500_000
WAKE_S = 5e-5


class Violation(AssertionError):
    """A broken promise. `kind` names the check, for grouping failures."""

    def __init__(self, kind: str, detail: str) -> None:
        super().__init__(f"{kind}: {detail}")
        self.kind = kind


class Scheduler:
    def __init__(self) -> None:
        self.now = 100.0
        self.events = 0
        self.failure: Violation | None = None
        self.running: Process | None = None
        self.readers: dict[int, tuple[Process, Callable[[], None]]] = {}
        self.poller = select.poll()
        self._woken: set[int] = set()
        self._heap: list[tuple[float, int, Process | None, Any]] = []
        self._order = count()

    def at(self, when: float, process: Process | None, handle: Any) -> None:
        """With no process, `handle` is a plain function, which nothing can freeze."""
        heapq.heappush(self._heap, (when, next(self._order), process, handle))

    def later(self, delay_s: float, action: Callable[[], Any]) -> None:
        self.at(self.now + delay_s, None, action)

    def requeue(self, events: list[Any]) -> None:
        for event in events:
            heapq.heappush(self._heap, event)

    def fail(self, kind: str, detail: str) -> None:
        """For code that runs inside the product, which might catch an exception."""
        self.failure = self.failure or Violation(kind, detail)

    def run(self, seconds: float, until: Callable[[], Any] = lambda: False) -> bool:
        """True if `until` came true in time."""
        end, heap = self.now + seconds, self._heap
        while not until():
            if not heap or heap[0][0] > end:
                self.now = max(self.now, end)
                return False
            when, _, process, handle = event = heapq.heappop(heap)
            if process and (handle.cancelled() or process.dead):
                continue
            self.now, self.events = max(self.now, when) + EVENT_S, self.events + 1
            if not process:
                handle()
            elif process.frozen:
                process.backlog.append(event)
            else:
                self.running = process  # as `process.current` does, which would take a twentieth of a run
                asyncio._set_running_loop(process)
                try:
                    handle._run()
                finally:
                    self.running = None
                    asyncio._set_running_loop(None)
            if self.events > EVENTS_MAX:
                self.fail("spinning", f"{self.events} events by time {self.now:.3f}")
            if self.failure:
                raise self.failure
        return True

    def poll(self) -> None:
        """Wake whoever reads a descriptor that has just been written to."""
        for fd, _ in self.poller.poll(0):
            if fd not in self._woken:
                self._woken.add(fd)
                self.readers[fd][0].call_later(WAKE_S, self._read, fd)

    def forget_reader(self, fd: int) -> None:
        if self.readers.pop(fd, None):
            self.poller.unregister(fd)
            self._woken.discard(fd)

    def _read(self, fd: int) -> None:
        self._woken.discard(fd)
        if fd in self.readers:
            self.readers[fd][1]()


class Process(asyncio.AbstractEventLoop):
    """A dead process runs nothing more, not even its `finally` blocks, until the run is over."""

    def __init__(self, scheduler: Scheduler, network: Network, name: str, host: str) -> None:
        self.scheduler, self.network, self.name, self.host = scheduler, network, name, host
        self.frozen = self.dead = False
        self.backlog: list[Any] = []
        self.on_death: list[Callable[[], None]] = []  # what the kernel would release
        self.cpu_s = 0.0
        self._tasks: dict[asyncio.Task[Any], None] = {}
        self._thread: greenlet | None = None
        self._wakeups = 0

    @contextlib.contextmanager
    def current(self) -> Iterator[None]:
        self.scheduler.running = self
        asyncio._set_running_loop(self)
        try:
            yield
        finally:
            self.scheduler.running = None
            asyncio._set_running_loop(None)

    def thaw(self) -> None:
        self.frozen = False
        self.scheduler.requeue(self.backlog)
        self.backlog = []

    def kill(self, quietly: bool = False) -> None:
        """`quietly` is a loss of power: peers find out only when they send something after the host is back."""
        if self.dead:
            return
        self.dead = True
        for fd in [fd for fd, (process, _) in self.scheduler.readers.items() if process is self]:
            self.remove_reader(fd)
        self.network.bury(self, quietly)
        for release in self.on_death:
            release()

    def dispose(self) -> None:
        self.kill()
        with self.current():
            for task in list(self._tasks):
                task._log_destroy_pending = False
                with contextlib.suppress(Exception):
                    task.get_coro().close()
            if self._thread:
                self._thread.throw()

    # Blocking code, such as a rank, runs in a greenlet.

    def start_thread(self, main: Callable[[], None]) -> None:
        self._thread = greenlet(main)
        self.waker()()

    def waker(self) -> Callable[..., None]:
        """A function that ends the next `block`, after a delay. It does nothing to any later one."""
        wakeup = self._wakeups
        return lambda delay_s=0.0: self.call_later(delay_s, self._resume, wakeup)

    def block(self) -> None:
        getcurrent().parent.switch()

    def sleep(self, seconds: float) -> None:
        self.waker()(seconds)
        self.block()

    def _resume(self, wakeup: int) -> None:
        if wakeup == self._wakeups:
            self._wakeups += 1
            self._thread.switch()
            self.scheduler.poll()

    # What asyncio and the product ask of a loop.

    def time(self) -> float:
        return self.scheduler.now

    def call_soon(self, callback: Any, *args: Any, context: Any = None) -> asyncio.Handle:
        handle = asyncio.Handle(callback, args, self, context)
        self.scheduler.at(self.scheduler.now, self, handle)
        return handle

    call_soon_threadsafe = call_soon

    def call_later(self, delay: float, callback: Any, *args: Any, context: Any = None) -> asyncio.TimerHandle:
        return self.call_at(self.scheduler.now + delay, callback, *args, context=context)

    def call_at(self, when: float, callback: Any, *args: Any, context: Any = None) -> asyncio.TimerHandle:
        handle = asyncio.TimerHandle(when, callback, args, self, context)
        if math.isfinite(when):
            self.scheduler.at(max(when, self.scheduler.now), self, handle)
        return handle

    def _timer_handle_cancelled(self, handle: asyncio.TimerHandle) -> None:
        pass

    def create_future(self) -> asyncio.Future[Any]:
        return asyncio.Future(loop=self)

    def create_task(self, coro: Any, *, name: str | None = None, context: Any = None) -> asyncio.Task[Any]:
        task = asyncio.Task(coro, loop=self, name=name, context=context)
        self._tasks[task] = None
        task.add_done_callback(self._task_ended)
        return task

    def _task_ended(self, task: asyncio.Task[Any]) -> None:
        del self._tasks[task]
        if not task.cancelled() and not isinstance(task.exception(), SteeringError | TimeoutError | None):
            self.call_exception_handler({"exception": task.exception(), "handle": task})

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        error = context.get("exception")
        if "handle" in context and not self.scheduler.failure:  # the others come from the garbage collector
            if not isinstance(error, Violation):
                error = Violation("exception", f"{error!r} in {self.name}")
                error.__cause__ = context["exception"]
            self.scheduler.failure = error

    def add_reader(self, fd: int, callback: Callable[..., None], *args: Any) -> None:
        self.scheduler.readers[fd] = (self, lambda: callback(*args))
        self.scheduler.poller.register(fd, select.POLLIN)

    def remove_reader(self, fd: int) -> None:
        self.scheduler.forget_reader(fd)

    async def create_server(self, factory: Any, host: str, port: int, **options: Any) -> Any:
        return self.network.listen(self, factory, host, port)

    async def create_connection(self, factory: Any, host: str, port: int, **options: Any) -> Any:
        connected = self.create_future()
        end = self.network.dial(self, host, port, lambda: connected.done() or connected.set_result(None))
        try:
            await connected
        except BaseException:
            end.abort()
            raise
        if end.refused:
            raise ConnectionRefusedError(f"{host}:{port}")
        return end, end.attach(factory())

    def get_debug(self) -> bool:
        return False

    def is_closed(self) -> bool:
        return False

    def is_running(self) -> bool:
        return True
