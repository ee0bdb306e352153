// Measures the row store on one thread, with the servers' PagePool.
#include <fmt/format.h>
#include <sys/resource.h>
#include <CLI/CLI.hpp>

#include <algorithm>
#include <cstring>
#include <ctime>
#include <deque>
#include <map>
#include <memory>
#include <numeric>

#include "base/check.h"
#include "base/simd.h"
#include "base/time.h"
#include "base/value_check.h"
#include "range/stream_messages.h"
#include "rows/row_table.h"
#include "server/page_pool.h"
#include "wire/sections.h"

namespace chainps {
namespace {

constexpr uint32_t kDim = 64;
constexpr size_t kRowBytes = kDim * sizeof(float);
constexpr float kLearningRate = 0.01F;

template <class Function>
double measure_ns(Function function, size_t repeat_count = 1) {
  const TimePoint start = std::chrono::steady_clock::now();
  for (size_t count = 0; count < repeat_count; ++count) function();
  return (std::chrono::steady_clock::now() - start) / 1.0ns / repeat_count;
}

std::vector<uint64_t> make_sequential_ids(size_t count, uint64_t first = 0) {
  std::vector<uint64_t> ids(count);
  std::iota(ids.begin(), ids.end(), first);
  return ids;
}

void append_rows(RowTable& table, size_t row_count) {
  const std::vector<float> values(row_count * table.get_spec().dim);
  table.assign_rows(make_sequential_ids(row_count, table.get_row_count()), values.data());
}

void prefault_pool(PagePool& pool, size_t byte_count) {
  pool.set_prefault_hint(round_up(byte_count, kHugePageBytes));
  while (pool.get_resident_bytes() < byte_count) std::this_thread::sleep_for(1ms);
}

rusage get_thread_usage() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage;
}

/// Arithmetic alone: calls of 32 cached rows.
void benchmark_kernels() {
  const std::vector<uint64_t> ids = make_sequential_ids(32);
  PagePool pool(SIZE_MAX);
  const auto print_times = [&](std::string_view name, Optimizer optimizer, Initializer initializer, auto call) {
    fmt::print("{:16} ns per row:", name);
    for (const uint32_t dim : {1, 7, 16, 63, 64, 1024}) {
      RowTable table({"item", dim, optimizer, initializer}, pool);
      std::vector<float> values(ids.size() * dim, 0.5F);
      fmt::print("  dim {} {:5.1f}", dim, measure_ns([&] { call(table, values); }, 5000) / ids.size());
    }
    fmt::print("\n");
  };
  for (const Optimizer& optimizer :
       {Optimizer::make_sgd(1), Optimizer::make_adagrad(1), Optimizer::make_rowwise_adagrad(1), Optimizer::make_adam(1),
        Optimizer::make_ftrl(1)}) {
    print_times(get_optimizer_name(optimizer.kind), optimizer, {}, [&](RowTable& table, std::span<float> values) {
      table.apply_gradients(ids, values.data(), kLearningRate);
    });
  }
  const auto read_rows = [&](RowTable& table, std::span<float> values) { table.read_rows(ids, values.data()); };
  print_times("constant", {}, Initializer::make_constant(1), read_rows);
  print_times("uniform", {}, Initializer::make_uniform(0, 1), read_rows);
  print_times("normal", {}, Initializer::make_normal(0, 1), read_rows);
  print_times("value check", {}, {}, [](RowTable&, std::span<float> values) { find_invalid_value(values); });
}

/// Uniformly random ids in 24 tables with 1.5 GB of values, so that every lookup misses the caches.
void benchmark_lookups() {
  constexpr size_t kTableCount = 24;
  constexpr size_t kRowCount = 250'000;
  for (const Optimizer& optimizer : {Optimizer::make_sgd(1), Optimizer::make_adagrad(1)}) {
    PagePool pool(SIZE_MAX);
    std::deque<RowTable> tables;
    while (tables.size() < kTableCount)
      append_rows(tables.emplace_back(TableSpec{"item", kDim, optimizer}, pool), kRowCount);
    uint64_t counter = 0;
    for (const size_t id_count : {8, 32, 1'000'000}) {
      std::vector<uint64_t> ids(id_count);
      std::vector<float> values(id_count * kDim, 0.5F);
      const auto measure_row_ns = [&](auto call) {
        const auto call_with_random_ids = [&] {
          for (uint64_t& id : ids) id = mix_bits(++counter) % kRowCount;
          call(tables[mix_bits(++counter) % kTableCount]);
        };
        return measure_ns(call_with_random_ids, 3'000'000 / id_count) / id_count;
      };
      const double apply_ns =
          measure_row_ns([&](RowTable& table) { table.apply_gradients(ids, values.data(), kLearningRate); });
      const double read_ns = measure_row_ns([&](RowTable& table) { table.read_rows(ids, values.data()); });
      fmt::print("{:8}{:8} ids per call: apply {:5.1f}, read {:5.1f} ns per row\n", get_optimizer_name(optimizer.kind),
                 id_count, apply_ns, read_ns);
    }
  }
}

double get_thread_cpu_ns() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) * 1e9 + static_cast<double>(time.tv_nsec);
}

struct RequestShape {
  std::string_view name;
  std::vector<TableSpec> tables;
  uint32_t section_row_count = 0;
  uint64_t id_count = 0;  // Per table.
  bool is_prefilled = true;
};

Buffer build_random_request(const RequestShape& shape, Operation operation, uint64_t& counter) {
  const SectionKind kind = operation == Operation::kPull ? SectionKind::kRead : SectionKind::kGradients;
  std::vector<SectionHeader> headers;
  size_t body_bytes = 0;
  for (uint32_t index = 0; index < shape.tables.size(); ++index) {
    const auto row_count = static_cast<uint32_t>(1 + mix_bits(++counter) % (2 * shape.section_row_count - 1));
    headers.push_back({TableId{index + 1}, kind, row_count, shape.tables[index].dim, kLearningRate});
    body_bytes += headers.back().get_section_bytes();
  }
  Buffer request = allocate_frame(RequestHeader{.operation = operation}, body_bytes);
  std::byte* position = get_body<RequestHeader>(request).data();
  for (const SectionHeader& header : headers) {
    const Section section = append_section(position, header);
    for (uint64_t& id : section.ids) id = mix_bits(++counter) % shape.id_count;
    std::ranges::fill(section.values, 0.5F);
  }
  return request;
}

void benchmark_request_shape(const RequestShape& shape) {
  PagePool pool(SIZE_MAX);
  TableSet tables(pool);
  for (uint32_t index = 0; index < shape.tables.size(); ++index) {
    tables.create_table({TableId{index + 1}, shape.tables[index]});
    if (shape.is_prefilled) append_rows(*tables.find_table(TableId{index + 1}), shape.id_count);
  }
  uint64_t counter = 0;
  const auto measure_row_ns = [&](Operation operation, auto handle_request) {
    std::vector<Buffer> requests;
    uint64_t row_count = 0;
    while (row_count < 2'000'000) {
      row_count += count_rows(requests.emplace_back(build_random_request(shape, operation, counter)));
      std::swap(requests.back(), requests[mix_bits(++counter) % requests.size()]);
    }
    const double start_ns = get_thread_cpu_ns();
    for (const Buffer& request : requests) handle_request(request);
    return (get_thread_cpu_ns() - start_ns) / static_cast<double>(row_count);
  };
  const double check_ns =
      measure_row_ns(Operation::kStage, [&](const Buffer& request) { return tables.check_sections(request); });
  const double apply_ns =
      measure_row_ns(Operation::kStage, [&](const Buffer& request) { tables.apply_fragment(request); });
  const double pull_ns =
      measure_row_ns(Operation::kPull, [&](const Buffer& request) { return tables.answer_pull(request); });
  fmt::print("{:10} check {:5.1f}, apply {:5.1f}, pull {:5.1f} ns of CPU time per row\n", shape.name, check_ns,
             apply_ns, pull_ns);
}

/// Whole requests that have left the cache, as staged fragments have, with uniformly random ids.
void benchmark_requests() {
  const std::array optimizers{Optimizer::make_sgd(1), Optimizer::make_adagrad(1), Optimizer::make_rowwise_adagrad(1),
                              Optimizer::make_adam(1), Optimizer::make_ftrl(1)};
  constexpr std::array<uint32_t, 8> kDims{1, 4, 8, 10, 16, 32, 64, 128};
  std::vector<TableSpec> mixed_tables(optimizers.size() * kDims.size());
  for (size_t index = 0; index < mixed_tables.size(); ++index) {
    mixed_tables[index] = {"item", kDims[index % kDims.size()], optimizers[index % optimizers.size()]};
  }
  benchmark_request_shape({"one table", {{"item", kDim, Optimizer::make_sgd(1)}}, 32, 1 << 20});
  benchmark_request_shape({"40 tables", mixed_tables, 4, 1 << 14});
  benchmark_request_shape({"growing", {{"item", 1, Optimizer::make_ftrl(1)}}, 1024, 1 << 23, false});
}

/// Fills three tables with new ids, in a prefaulted pool.
void benchmark_creation() {
  constexpr size_t kCallRowCount = 256;
  for (const uint32_t dim : {1, 8, 16, 64, 256}) {
    const size_t record_bytes = kRecordHeaderBytes + dim * sizeof(float);
    const size_t row_count = std::min<size_t>(12'000'000, 1'500'000'000 / record_bytes);
    PagePool pool(SIZE_MAX);
    prefault_pool(pool, row_count * (record_bytes + 20));
    std::deque<RowTable> tables;
    while (tables.size() < 3) tables.emplace_back(TableSpec{"item", dim, Optimizer::make_sgd(1)}, pool);
    const std::vector<float> gradients(kCallRowCount * dim, 0.5F);
    double overhead_bytes = 0;
    size_t sample_count = 0;
    const double start_ns = get_thread_cpu_ns();
    for (size_t count = kCallRowCount; count <= row_count; count += kCallRowCount) {
      tables[count / kCallRowCount % 3].apply_gradients(make_sequential_ids(kCallRowCount, count), gradients.data(),
                                                        kLearningRate);
      if (count < 600'000) continue;
      overhead_bytes += static_cast<double>(pool.get_allocated_bytes()) / count - dim * sizeof(float);
      ++sample_count;
    }
    fmt::print("dim {:3}: {:5.1f} ns of CPU time per new row, {:.1f} bytes beyond its values\n", dim,
               (get_thread_cpu_ns() - start_ns) / row_count, overhead_bytes / sample_count);
  }
}

/// Copies a 1.5 GB table to a prefaulted pool, as a repair does, and frees it.
void benchmark_copy() {
  constexpr size_t kChunkRowCount = 1000;
  constexpr size_t kRowCount = 6'000'000;
  PagePool source_pool(SIZE_MAX);
  RangeLog source_log(source_pool, kNoLogIndex, {.tables = {{TableId{1}, {"item", kDim}}}});
  RowTable& source = *source_log.get_state().tables.find_table(TableId{1});
  double max_memory_ratio = 0;
  while (source.get_row_count() < kRowCount) {
    append_rows(source, kChunkRowCount);
    if (source.get_row_count() < 1'000'000) continue;
    const auto resident_bytes = static_cast<double>(get_thread_usage().ru_maxrss * kKiB);
    max_memory_ratio = std::max(max_memory_ratio, resident_bytes / (source.get_row_count() * kRowBytes));
  }
  fmt::print("process memory over values, from 1M to 6M rows: at most {:.3f}\n", max_memory_ratio);

  PagePool pool(SIZE_MAX);
  const size_t hint_bytes = round_up(source_pool.get_allocated_bytes(), kHugePageBytes);
  const double prefault_ns = measure_ns([&] { prefault_pool(pool, hint_bytes); });
  std::unique_ptr<RangeLog> target;
  CHAINPS_CHECK(load_stream_message(build_begin_message({}, source_log), pool, target));
  std::vector<double> import_ns;
  double export_ns = 0;
  const auto initial_fault_count = get_thread_usage().ru_minflt;
  for (RowScan scan; target->get_state().tables.get_row_count() < kRowCount;) {
    Buffer message;
    export_ns += measure_ns(
        [&] { message = build_chunk_message({}, scan.take_chunk(source_log.get_state().tables, 32 * kKiB).value()); });
    import_ns.push_back(measure_ns([&] { CHAINPS_CHECK(load_stream_message(message, pool, target)); }));
  }
  const auto fault_count = get_thread_usage().ru_minflt - initial_fault_count;
  const size_t byte_count = kRowCount * source.get_record_bytes();
  std::ranges::sort(import_ns);
  fmt::print("prefault {:.1f} GB/s, export {:.1f} GB/s, import {:.1f} GB/s with {} page faults\n",
             hint_bytes / prefault_ns, byte_count / export_ns,
             byte_count / std::reduce(import_ns.begin(), import_ns.end()), fault_count);
  fmt::print("import of 32 KiB: p99 {:.0f} us, max {:.0f} us; freeing the table: {:.0f} us\n",
             import_ns[import_ns.size() * 99 / 100] / 1000, import_ns.back() / 1000,
             measure_ns([&] { target.reset(); }) / 1000);
}

/// Replaces random tables, three at a time, by tables of other widths, as range moves do.
void benchmark_moves() {
  constexpr size_t kTableBytes = 16 * kMiB;
  constexpr size_t kChunkBytes = 256 * kKiB;
  PagePool pool(SIZE_MAX);
  std::vector<std::unique_ptr<RowTable>> tables(24);
  uint64_t counter = 0;
  for (size_t move_count = 0; move_count <= 1200; move_count += 3) {
    const size_t first_index = move_count < tables.size() ? move_count : mix_bits(++counter) % (tables.size() - 2);
    const auto replaced = std::span(tables).subspan(first_index, 3);
    for (auto& table : replaced) {
      table =
          std::make_unique<RowTable>(TableSpec{"item", static_cast<uint32_t>(32 + mix_bits(++counter) % 200)}, pool);
    }
    for (size_t offset = 0; offset < kTableBytes; offset += kChunkBytes) {
      for (auto& table : replaced) append_rows(*table, kChunkBytes / table->get_record_bytes());
    }
    if (move_count % 240 == 0 && move_count > 0) {
      fmt::print("{:4} moves: {} MiB allocated, {} MiB resident\n", move_count, pool.get_allocated_bytes() / kMiB,
                 pool.get_resident_bytes() / kMiB);
    }
  }
}

}  // namespace
}  // namespace chainps

int main(int argc, char** argv) {
  const std::map<std::string, void (*)()> benchmarks{
      {"kernels", chainps::benchmark_kernels},   {"lookups", chainps::benchmark_lookups},
      {"requests", chainps::benchmark_requests}, {"creation", chainps::benchmark_creation},
      {"copy", chainps::benchmark_copy},         {"moves", chainps::benchmark_moves}};
  const std::vector<chainps::SimdLevel> levels = chainps::list_simd_levels();
  std::string name;
  size_t level_index = levels.size() - 1;
  CLI::App app("Row store microbenchmarks");
  app.add_option("benchmark", name)->required()->check(CLI::IsMember(benchmarks));
  app.add_option("--simd-level", level_index, "0: baseline, 1: AVX2, 2: AVX-512")->check(CLI::Range(level_index));
  CLI11_PARSE(app, argc, argv);
  chainps::set_simd_level(levels[level_index]);
  benchmarks.at(name)();
}
