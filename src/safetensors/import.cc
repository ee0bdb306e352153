#include "safetensors/import.h"

#include <fcntl.h>
#include <fmt/ranges.h>

#include <bit>
#include <cmath>
#include <cstring>
#include <numeric>

#include "base/bfloat16.h"
#include "base/containers.h"
#include "base/error.h"
#include "safetensors/header.h"

namespace chainps {
namespace {

constexpr uint64_t kImportBatchElements = 4 * kMiB;

float convert_bfloat16(uint16_t bits) { return decode_bfloat16(Bfloat16{bits}); }

float convert_float16(uint16_t bits) {
  constexpr uint32_t kExponentMask = 0x7c00;
  if ((bits & kExponentMask) == kExponentMask) return NAN;  // Or infinite, which is as invalid.
  // The factor corrects the exponent's bias, for subnormal values too.
  return std::bit_cast<float>((bits & 0x8000U) << 16 | (bits & 0x7fffU) << 13) * 0x1p112F;
}

/// Returns 0 for a type that cannot be imported as values.
size_t get_value_bytes(const TensorEntry& tensor) {
  if (tensor.dtype == "F32") return sizeof(float);
  return tensor.dtype == "F16" || tensor.dtype == "BF16" ? sizeof(uint16_t) : 0;
}

/// One table's tensors.
struct ImportSource {
  std::string key;  // Without a suffix.
  const TensorEntry* values = nullptr;
  const TensorEntry* ids = nullptr;
};

class Importer {
 public:
  Importer(Client& client, const std::filesystem::path& path)
      : client_(client),
        path_(path),
        file_(open_file(path, O_RDONLY)),
        header_(SafetensorsHeader::read(file_, path, data_offset_)) {}

  /// Omits integer and boolean tensors, such as the counters in a state dict.
  [[nodiscard]] std::vector<ImportSource> list_sources() const {
    std::vector<ImportSource> sources;
    for (const auto& [key, tensor] : header_.tensors) {
      if (tensor.dtype.find('F') == std::string::npos) continue;
      const std::string stem = key.substr(0, key.rfind('.'));
      const auto ids = header_.tensors.find(stem + kIdsSuffix);
      const bool has_ids = key.ends_with(kValuesSuffix) && ids != header_.tensors.end();
      sources.push_back({has_ids ? stem : key, &tensor, has_ids ? &ids->second : nullptr});
    }
    return sources;
  }

  Table open_table(const ImportSource& source, const std::string& name, const std::optional<Optimizer>& optimizer) {
    check_source(source);
    Table table = find_or_create_table(source, name, optimizer);
    const TableSpec& spec = table.get_spec();
    const std::vector<uint64_t>& shape = source.values->shape;
    if (spec.tensor_shape.empty() && (shape.size() != 2 || shape[1] != spec.dim)) {
      reject_source(source, fmt::format("has shape {}, but table {:?} has dim {}", shape, name, spec.dim));
    }
    if (!spec.tensor_shape.empty() &&
        (source.ids != nullptr || (shape.empty() ? std::vector<uint64_t>{1} : shape) != spec.tensor_shape)) {
      reject_source(
          source, fmt::format("has shape {}, but {:?} is a dense tensor of shape {}", shape, name, spec.tensor_shape));
    }
    return table;
  }

  /// Returns the number of rows.
  uint64_t assign_rows(const ImportSource& source, const Table& table) {
    const uint64_t dim = table.get_spec().dim;
    const uint64_t element_count = count_tensor_bytes(source.values->shape, 1);
    const uint64_t row_count = (element_count + dim - 1) / dim;
    std::vector<uint64_t> ids;
    std::vector<float> values;
    for (uint64_t first_row = 0; first_row < row_count; first_row += ids.size()) {
      ids.resize(std::min(kImportBatchElements / dim, row_count - first_row));
      std::iota(ids.begin(), ids.end(), first_row);
      if (source.ids != nullptr) read_elements(*source.ids, first_row, std::span(ids));
      values.assign(ids.size() * dim, 0);
      read_values(*source.values, first_row * dim,
                  std::span(values).first(std::min(values.size(), element_count - first_row * dim)));
      client_.assign({{table, ids, values}});
    }
    return row_count;
  }

 private:
  [[noreturn]] void reject_source(const ImportSource& source, std::string_view reason) const {
    throw_error(StatusCode::kInvalidArgument, "{}: tensor {:?} {}", path_.native(), source.key, reason);
  }

  void check_source(const ImportSource& source) const {
    const auto has_size = [](const TensorEntry& tensor, size_t element_bytes) {
      return count_tensor_bytes(tensor.shape, element_bytes) == tensor.data_offsets.second - tensor.data_offsets.first;
    };
    const TensorEntry& values = *source.values;
    if (get_value_bytes(values) == 0)
      reject_source(source, fmt::format("has dtype {:?}; expected F32, F16 or BF16", values.dtype));
    if (!has_size(values, get_value_bytes(values))) reject_source(source, "has data_offsets that contradict its shape");
    const TensorEntry* ids = source.ids;
    if (ids != nullptr && ((ids->dtype != "I64" && ids->dtype != "U64") || !has_size(*ids, sizeof(uint64_t)) ||
                           values.shape.size() != 2 || ids->shape != std::vector{values.shape[0]})) {
      reject_source(source, "needs a matrix of values and one 64-bit id per row");
    }
  }

  Table find_or_create_table(const ImportSource& source, const std::string& name,
                             const std::optional<Optimizer>& optimizer) {
    try {
      return client_.get_table(name);
    } catch (const Error& error) {
      if (error.get_code() != StatusCode::kNotFound) throw;
    }
    if (const TableSpec* spec = find_element(header_.tables, source.key, &TableSpec::name)) {
      return client_.create_table(
          {name, spec->dim, optimizer.value_or(spec->optimizer), spec->initializer, spec->tensor_shape});
    }
    if (!optimizer)
      reject_source(source, fmt::format("has no table {:?}: create it, or pass --optimizer and --learning-rate", name));
    const std::vector<uint64_t>& shape = source.values->shape;
    if (shape.size() != 2 || shape[1] > kMaxDim) return client_.create_tensor(name, shape, *optimizer);
    return client_.create_table({name, static_cast<uint32_t>(shape[1]), *optimizer});
  }

  template <class Element>
  void read_elements(const TensorEntry& tensor, uint64_t first_index, std::span<Element> output) const {
    const uint64_t offset = data_offset_ + tensor.data_offsets.first + first_index * sizeof(Element);
    const Buffer bytes = read_file_range(file_, path_, offset, output.size_bytes());
    if (bytes.size() < output.size_bytes()) throw_error(StatusCode::kDataLoss, "{} was truncated", path_.native());
    std::memcpy(output.data(), bytes.data(), bytes.size());
  }

  void read_values(const TensorEntry& tensor, uint64_t first_index, std::span<float> output) const {
    if (tensor.dtype == "F32") return read_elements(tensor, first_index, output);
    std::vector<uint16_t> bits(output.size());
    read_elements(tensor, first_index, std::span(bits));
    std::ranges::transform(bits, output.begin(), tensor.dtype == "F16" ? convert_float16 : convert_bfloat16);
  }

  Client& client_;
  const std::filesystem::path& path_;
  FileDescriptor file_;
  uint64_t data_offset_ = 0;
  SafetensorsHeader header_;
};

}  // namespace

void import_tensors(Client& client, const std::filesystem::path& path, const ImportOptions& options,
                    const std::function<void(const TableSpec&, uint64_t row_count)>& report) {
  Importer importer(client, path);
  const std::vector<ImportSource> sources = importer.list_sources();
  std::map<std::string, std::string> table_names = options.table_names;
  if (table_names.empty()) {
    for (const ImportSource& source : sources) table_names[source.key] = source.key;
  }
  std::vector<std::pair<const ImportSource*, Table>> imports;
  for (const auto& [key, name] : table_names) {
    const ImportSource* source = find_element(sources, key, &ImportSource::key);
    if (source == nullptr)
      throw_error(StatusCode::kNotFound, "{} has no floating-point tensor {:?}", path.native(), key);
    imports.emplace_back(source, importer.open_table(*source, name, options.optimizer));
  }
  for (const auto& [source, table] : imports) report(table.get_spec(), importer.assign_rows(*source, table));
  client.flush();
}

}  // namespace chainps
