#include <filesystem>
#include <fstream>
#include <string>

#include "fuzz/fuzz_target.h"

// NOLINTBEGIN(readability-identifier-naming, readability-non-const-parameter): libFuzzer defines these signatures.

/// Writes the seeds to the corpus directory, if the last argument is one.
extern "C" int LLVMFuzzerInitialize(int* argument_count, char*** arguments) {
  const std::filesystem::path directory = (*arguments)[*argument_count - 1];
  if (!std::filesystem::is_directory(directory)) return 0;
  for (size_t index = 0; const chainps::FuzzInput& seed : chainps::generate_seeds()) {
    std::ofstream(directory / ("seed-" + std::to_string(index++)))
        .write(reinterpret_cast<const char*>(seed.data()), std::ssize(seed));
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  chainps::run_input(std::as_bytes(std::span(data, size)));
  return 0;
}

// NOLINTEND(readability-identifier-naming, readability-non-const-parameter)
