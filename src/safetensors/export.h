#pragma once

#include "checkpoint_tools/directory.h"

namespace chainps {

/// Writes the values of `checkpoint` to one safetensors file in `output_directory`, which must be new or empty, and
/// returns its path. The file appears only when it is complete. Throws Error.
std::filesystem::path export_checkpoint(const CheckpointDirectory& checkpoint,
                                        const std::filesystem::path& output_directory);

}  // namespace chainps
