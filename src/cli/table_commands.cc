#include <fmt/ranges.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <iostream>
#include <memory>

#include "base/error.h"
#include "chainps/client.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "os/ids_file.h"

namespace chainps {
namespace {

struct DeletionArguments {
  std::vector<std::string> table_names;
  std::string ids_file;
};

/// Accepts the signed form too, in which an export has the ids from 2^63.
std::vector<uint64_t> read_row_ids(const std::string& path) {
  if (path == "-") return parse_ids_file(std::cin, path);
  std::ifstream file(path);
  return parse_ids_file(file, path);
}

void run_delete_rows(const DeletionArguments& arguments, const ClusterArguments& cluster) {
  const std::vector<uint64_t> ids = read_row_ids(arguments.ids_file);
  Client client = Client::connect(cluster.cluster_file, {.timeout = cluster.timeout});
  std::vector<TableDeletion> deletions;
  deletions.reserve(arguments.table_names.size());
  for (const std::string& name : arguments.table_names) deletions.push_back({client.get_table(name), ids});
  client.delete_rows(deletions);
  client.close();
  for (const std::string& name : arguments.table_names)
    fmt::print("Deleted the rows of {} ids from table {:?}.\n", ids.size(), name);
}

/// Each option that is given adds an edit.
struct AlterationArguments {
  std::string table_name;
  std::vector<std::function<void(TableSpec&)>> edits;
};

std::string format_settings(const TableSpec& spec) {
  const auto format_limit = [](const auto& limit) { return limit ? fmt::to_string(*limit) : "none"; };
  const Optimizer& optimizer = spec.optimizer;
  std::string text = fmt::format("Table {:?}\n  optimizer: {}, learning_rate {}", spec.name,
                                 get_optimizer_name(optimizer.kind), optimizer.learning_rate);
  if (optimizer.kind == OptimizerKind::kFtrl) {
    text += fmt::format(", l1 {}, l2 {}, beta {}", optimizer.l1, optimizer.l2, optimizer.beta);
  } else {
    const bool is_adam = optimizer.kind == OptimizerKind::kAdam;
    if (optimizer.kind != OptimizerKind::kSgd) text += fmt::format(", epsilon {}", optimizer.epsilon);
    if (is_adam) text += fmt::format(", beta1 {}, beta2 {}", optimizer.beta1, optimizer.beta2);
    text += fmt::format(", weight_decay {} ({})", optimizer.weight_decay,
                        is_adam || optimizer.weight_decay_mode == WeightDecayMode::kDecoupled ? "decoupled" : "l2");
  }
  if (optimizer.max_gradient_norm > 0) text += fmt::format(", max_gradient_norm {}", optimizer.max_gradient_norm);
  const RowPolicy& policy = spec.row_policy;
  return text + fmt::format("\n  row policy: ttl_s {}, max_row_count {}, min_push_count {}, on_memory_limit {}\n",
                            format_limit(policy.ttl_s), format_limit(policy.max_row_count), policy.min_push_count,
                            policy.on_memory_limit == MemoryLimitAction::kFail ? "fail" : "skip");
}

void run_alter_table(const AlterationArguments& arguments, const ClusterArguments& cluster) {
  Client client = Client::connect(cluster.cluster_file, {.timeout = cluster.timeout});
  while (true) {
    const TableSpec current = client.get_table(arguments.table_name).get_spec();
    TableSpec spec = current;
    for (const auto& edit : arguments.edits) edit(spec);
    TableAlteration alteration{.expected_spec = current};
    if (spec.optimizer != current.optimizer) alteration.optimizer = spec.optimizer;
    if (spec.row_policy != current.row_policy) alteration.row_policy = spec.row_policy;
    try {
      return fmt::print("{}", format_settings(client.alter_table(arguments.table_name, alteration).get_spec()));
    } catch (const Error& error) {
      // Each repeat follows another caller's alteration, and a table has only so many.
      if (error.get_code() != StatusCode::kConflict) throw;
    }
  }
}

class AlterationOptions {
 public:
  AlterationOptions(CLI::App& command, std::shared_ptr<AlterationArguments> arguments)
      : command_(command), arguments_(std::move(arguments)) {}

  /// `edit` receives the definition and the option's value.
  template <class Value, class Edit>
  CLI::Option* add_edit(const std::string& name, const std::string& description, const Edit& edit) {
    const auto record_edit = [arguments = arguments_, edit](const Value& value) {
      arguments->edits.emplace_back([=](TableSpec& spec) { edit(spec, value); });
    };
    return command_.add_option_function<Value>(name, record_edit, description);
  }

  /// An option that the table's optimizer would ignore is an error.
  template <class Value, class Field>
  CLI::Option* add_hyperparameter(const std::string& name, Field Optimizer::* field,
                                  const std::vector<OptimizerKind>& kinds, const std::function<Field(Value)>& convert) {
    std::vector<std::string_view> names(kinds.size());
    std::ranges::transform(kinds, names.begin(), get_optimizer_name);
    return add_edit<Value>(
        name, fmt::format("Of {}", fmt::join(names, ", ")), [=](TableSpec& spec, const Value& value) {
          if (std::ranges::count(kinds, spec.optimizer.kind) == 0) {
            throw_error(StatusCode::kInvalidArgument, "{} does not apply to table {:?}, whose optimizer is {}", name,
                        spec.name, get_optimizer_name(spec.optimizer.kind));
          }
          spec.optimizer.*field = convert(value);
        });
  }
  template <class Number>
  void add_number(const std::string& name, Number Optimizer::* field, const std::vector<OptimizerKind>& kinds) {
    add_hyperparameter<Number, Number>(name, field, kinds, std::identity());
  }

  /// The value "none" removes the limit.
  template <class Number>
  CLI::Option* add_limit(const std::string& name, std::optional<Number> RowPolicy::* field,
                         const std::string& description) {
    return add_edit<std::string>(name, description + ", or none", [=](TableSpec& spec, const std::string& text) {
      (spec.row_policy.*field).reset();
      if (text == "none") return;
      const auto [end, error] =
          std::from_chars(text.data(), text.data() + text.size(), (spec.row_policy.*field).emplace());
      if (error != std::errc{} || end != text.data() + text.size())
        throw_error(StatusCode::kInvalidArgument, "{} must be a positive {} or none, got {:?}", name,
                    std::is_integral_v<Number> ? "integer in digits" : "number", text);
    });
  }

 private:
  CLI::App& command_;
  std::shared_ptr<AlterationArguments> arguments_;
};

void add_optimizer_options(AlterationOptions& options) {
  using enum OptimizerKind;
  options.add_number("--learning-rate", &Optimizer::learning_rate, {kSgd, kAdagrad, kRowWiseAdagrad, kAdam, kFtrl});
  options.add_number("--max-gradient-norm", &Optimizer::max_gradient_norm,
                     {kSgd, kAdagrad, kRowWiseAdagrad, kAdam, kFtrl});
  options.add_number("--weight-decay", &Optimizer::weight_decay, {kSgd, kAdagrad, kRowWiseAdagrad, kAdam});
  const auto parse_mode = [](const std::string& name) {
    return name == "l2" ? WeightDecayMode::kL2 : WeightDecayMode::kDecoupled;
  };
  options
      .add_hyperparameter<std::string, WeightDecayMode>("--weight-decay-mode", &Optimizer::weight_decay_mode,
                                                        {kSgd, kAdagrad, kRowWiseAdagrad}, parse_mode)
      ->check(CLI::IsMember({"l2", "decoupled"}));
  options.add_number("--epsilon", &Optimizer::epsilon, {kAdagrad, kRowWiseAdagrad, kAdam});
  options.add_number("--beta1", &Optimizer::beta1, {kAdam});
  options.add_number("--beta2", &Optimizer::beta2, {kAdam});
  options.add_number("--l1", &Optimizer::l1, {kFtrl});
  options.add_number("--l2", &Optimizer::l2, {kFtrl});
  options.add_number("--beta", &Optimizer::beta, {kFtrl});
}

void add_policy_options(AlterationOptions& options) {
  options.add_limit("--ttl-s", &RowPolicy::ttl_s, "Remove rows that go this long without a write")
      ->type_name("SECONDS");
  options
      .add_limit("--max-row-count", &RowPolicy::max_row_count,
                 "Remove the least recently written rows beyond this number")
      ->type_name("COUNT");
  options.add_edit<uint32_t>("--min-push-count", "Create the row of an id with this many pushes",
                             [](TableSpec& spec, uint32_t count) { spec.row_policy.min_push_count = count; });
  const auto set_action = [](TableSpec& spec, const std::string& name) {
    spec.row_policy.on_memory_limit = name == "fail" ? MemoryLimitAction::kFail : MemoryLimitAction::kSkip;
  };
  options.add_edit<std::string>("--on-memory-limit", "Fail a push with new ids, or skip those ids", set_action)
      ->check(CLI::IsMember({"fail", "skip"}));
}

}  // namespace

void add_table_commands(CLI::App& app) {
  const auto deletion = std::make_shared<DeletionArguments>();
  CLI::App& delete_command = add_cluster_command(
      app, "delete-rows", "Delete rows from tables, atomically",
      [deletion](const ClusterArguments& cluster) { run_delete_rows(*deletion, cluster); }, 60s);
  delete_command.add_option("--table", deletion->table_names, "Repeatable")
      ->type_name("NAME")
      ->allow_extra_args(false)
      ->required();
  delete_command.add_option("--ids-file", deletion->ids_file, "Decimal ids, one per line; - is standard input")
      ->type_name("FILE")
      ->required();

  const auto alteration = std::make_shared<AlterationArguments>();
  CLI::App& alter_command = add_cluster_command(
      app, "alter-table", "Change a table's row policy or hyperparameters, and print them",
      [alteration](const ClusterArguments& cluster) { run_alter_table(*alteration, cluster); }, 60s);
  alter_command.add_option("--table", alteration->table_name)->type_name("NAME")->required();
  AlterationOptions options(alter_command, alteration);
  add_policy_options(options);
  add_optimizer_options(options);
}

}  // namespace chainps
