#include <fstream>

#include "base/check.h"
#include "fuzz/fuzz_target.h"
#include "os/temporary_directory.h"
#include "serving/model_loader.h"

// An input is the JSON header of a safetensors file. It gets the elements that its offsets declare.
namespace chainps {
namespace {

bool load_header(std::string_view text) {
  constexpr uint64_t kMaxDataBytes = 256;
  static const TemporaryDirectory directory("chainps-fuzz");
  std::string data;
  for (;; data.push_back(static_cast<char>(data.size()))) {
    try {
      SafetensorsHeader::decode(text, data.size(), "header");
      break;
    } catch (const Error& error) {
      if (data.size() == kMaxDataBytes || std::strstr(error.what(), "json.exception") != nullptr) return false;
    }
  }
  const uint64_t length = text.size();
  const std::string path = directory.get_path() / kModelFileName;
  std::ofstream(path) << std::string_view(reinterpret_cast<const char*>(&length), sizeof(length)) << text << data;
  try {
    const Model model = load_export(path, {}, {});
    for (const auto& [name, table] : model.tables) {
      const std::vector<uint64_t> ids = table->list_ids();
      std::vector<float> values(ids.size() * table->get_spec().dim);
      table->read_rows(ids, values);
    }
    return true;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace

std::vector<FuzzInput> generate_seeds() {
  const SafetensorsHeader full{.tensors = {{"a.ids.0", {"I64", {1}, {0, 8}}},
                                           {"a.ids.1", {"I64", {1}, {8, 16}}},
                                           {"a.scales", {"F32", {2}, {16, 24}}},
                                           {"b", {"F32", {3}, {24, 36}}},
                                           {"a.values", {"I8", {2, 2}, {36, 40}}}},
                               .tables = {{"a", 2}, {.name = "b", .dim = 2, .tensor_shape = {3}}},
                               .part_counts = {{"a.ids", 2}}};
  const SafetensorsHeader delta{.tensors = {{"a.ids", {"I64", {1}, {0, 8}}},
                                            {"a.deleted_ids", {"I64", {1}, {8, 16}}},
                                            {"a.values", {"F16", {1, 2}, {16, 20}}}},
                                .tables = {{"a", 2}},
                                .origin = {CheckpointId{2}, CheckpointId{1}},
                                .table_ids = {{"a", TableId{1}}}};
  std::vector<FuzzInput> seeds;
  for (const SafetensorsHeader& header : {full, delta}) {
    const std::string text = header.encode().substr(sizeof(uint64_t));
    CHAINPS_CHECK(load_header(text));
    const auto bytes = std::as_bytes(std::span(text));
    seeds.emplace_back(bytes.begin(), bytes.end());
  }
  return seeds;
}

void run_input(std::span<const std::byte> input) {
  load_header({reinterpret_cast<const char*>(input.data()), input.size()});
}

}  // namespace chainps
