"""Detects that a program has left the `for` loop over a generator.

After `break`, Python finalizes the generator only if nothing else refers to it, as a progress bar in a variable does.
"""

import dis
import functools
import inspect
import sys
import threading
from collections.abc import Callable
from types import CodeType, FrameType


def track_calling_loop() -> Callable[[], bool]:
    """Call it in a generator. Returns a test of whether the loop that receives its next item is still running.

    The test is always true if the consumer is not a `for` loop, as with `next()`, or may be suspended in the loop.
    """
    frame: FrameType | None = sys._getframe(1)
    while frame and (frame.f_code.co_flags & inspect.CO_GENERATOR or frame.f_code.co_name == "__next__"):
        frame = frame.f_back
    if frame is None or frame.f_code.co_flags & (inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR):
        return lambda: True
    if not (offset_ranges := _find_loop_offsets(frame.f_code, frame.f_lasti)):
        return lambda: True
    # A reference to the frame would keep its variables alive after it returns.
    return functools.partial(_is_frame_at_offsets, threading.get_ident(), id(frame), frame.f_code, offset_ranges)


@functools.lru_cache(maxsize=64)
def _find_loop_offsets(code: CodeType, offset: int) -> tuple[range, ...]:
    """Returns the bytecode offsets that may belong to the loop whose header is at `offset`, if there is one."""
    bytecode = dis.Bytecode(code)
    header = [instruction for instruction in bytecode if instruction.offset <= offset][-1]
    if header.opname != "FOR_ITER":
        return ()
    body = range(header.offset, header.argval)
    # From Python 3.12 on, the exception handlers of the body follow all the ordinary code of the function.
    entries = bytecode.exception_entries  # type: ignore[attr-defined]
    handlers = {entry.target for entry in entries if entry.start in body and entry.target >= body.stop}
    handlers -= {entry.target for entry in entries if entry.start <= header.offset < entry.end}
    return body, range(min(handlers, default=len(code.co_code)), len(code.co_code))


def _is_frame_at_offsets(thread_id: int, frame_id: int, code: CodeType, offset_ranges: tuple[range, ...]) -> bool:
    frame = sys._getframe(1) if thread_id == threading.get_ident() else sys._current_frames().get(thread_id)
    while frame is not None and (id(frame) != frame_id or frame.f_code is not code):
        frame = frame.f_back
    return frame is not None and any(frame.f_lasti in offsets for offsets in offset_ranges)
