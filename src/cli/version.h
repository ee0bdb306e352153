#pragma once

namespace chainps {

/// The output of --version. cmake/write_version.cmake generates the definition.
const char* get_version_text();

}  // namespace chainps
