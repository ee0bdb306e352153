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


def track_calling_loop() -> Callable[[], bool] | None:
    """Call it in a generator. Returns a test of whether the loop that receives its next item is still running.

    Returns None if the consumer is not a `for` loop, as with `next()`, or may be suspended in the loop.
    """
    frame: FrameType | None = sys._getframe(1)
    while frame and (frame.f_code.co_flags & inspect.CO_GENERATOR or frame.f_code.co_name == "__next__"):
        frame = frame.f_back
    if frame is None or frame.f_code.co_flags & (inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR):
        return None
    if not (offsets := _find_loop_offsets(frame.f_code, frame.f_lasti)):
        return None
    # A reference to the frame would keep its variables alive after it returns.
    return functools.partial(_is_frame_at_offsets, threading.get_ident(), id(frame), frame.f_code, offsets)


@functools.lru_cache(maxsize=64)
def _find_loop_offsets(code: CodeType, offset: int) -> frozenset[int]:
    """Returns the bytecode offsets of the loop whose header is at `offset`, if there is one that could train."""
    instructions = list(dis.get_instructions(code))
    header = [instruction for instruction in instructions if instruction.offset <= offset][-1]
    body = range(header.offset, header.argval if header.opname == "FOR_ITER" else 0)
    if not any("CALL" in instruction.opname for instruction in instructions if instruction.offset in body):
        return frozenset()  # As in `for batch in batches: return batch`.
    # From Python 3.12 on, the exception handlers of the body follow all the ordinary code of the function. They keep
    # the iterator on the stack, unlike the handlers around the loop.
    entries = dis.Bytecode(code).exception_entries  # type: ignore[attr-defined]
    outer_depth = next((entry.depth for entry in entries if entry.start <= header.offset < entry.end), 0)
    entries = [entry for entry in entries if entry.depth > outer_depth]
    first_handler = min((entry.target for entry in entries if entry.start in body), default=0)
    offsets: set[int] = set(body)
    reachable = {entry.target for entry in entries if entry.start in body}
    for instruction, end in zip(instructions, [*(i.offset for i in instructions[1:]), len(code.co_code)], strict=True):
        if instruction.offset in reachable and instruction.offset >= first_handler >= body.stop:
            offsets.update(range(instruction.offset, end))
            reachable.update(entry.target for entry in entries if entry.start <= instruction.offset < entry.end)
            if instruction.opcode in dis.hasjrel:
                reachable.add(instruction.argval)
            if not instruction.opname.startswith(("JUMP", "RETURN_", "RAISE", "RERAISE")):
                reachable.add(end)
    return frozenset(offsets)


def _is_frame_at_offsets(thread_id: int, frame_id: int, code: CodeType, offsets: frozenset[int]) -> bool:
    frame = sys._getframe(1) if thread_id == threading.get_ident() else sys._current_frames().get(thread_id)
    while frame is not None and (id(frame) != frame_id or frame.f_code is not code):
        frame = frame.f_back
    return frame is not None and frame.f_lasti in offsets
