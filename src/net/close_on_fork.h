#pragma once

#include <functional>

// Linux has no FD_CLOFORK. Without it, a forked data loader would keep the connections of a dead worker open.
namespace chainps {

/// Returns the result of `create_descriptor`, and preserves its errno. fork() closes the child's copy.
int open_close_on_fork_descriptor(const std::function<int()>& create_descriptor);
void release_close_on_fork_descriptor(int descriptor);

}  // namespace chainps
