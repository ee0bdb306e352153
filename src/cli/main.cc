#include <fmt/ranges.h>

#include <csignal>

#include "base/containers.h"
#include "base/error.h"
#include "base/log.h"
#include "base/text.h"
#include "cli/commands.h"
#include "cli/environment_options.h"
#include "cli/version.h"
#include "net/openssl_setup.h"
#include "os/location.h"
#include "os/path_checks.h"
#include "os/resources.h"

namespace chainps {
namespace {

constexpr int kUsageExitCode = 2;
constexpr std::array<std::string_view, 3> kPathTypeNames = {"DIR", "FILE", "PATH"};
constexpr std::array<std::string_view, 4> kNumberTypeNames = {"FLOAT", "N", "SIZE", "UINT"};

/// CLI11 would drop a decimal comma, and read a leading zero as the prefix of an octal number.
std::string normalize_number(std::string value) {
  if (value.find(',') != std::string::npos)
    throw CLI::ValidationError(fmt::format("a number must have no comma, got {:?}", value));
  const size_t first = std::min(value.find_first_not_of(" \t+-"), value.size());
  while (value[first] == '0' && value[first + 1] >= '0' && value[first + 1] <= '9') value.erase(first, 1);
  return value;
}

/// CLI11 would read an argument in square brackets as a list. No real argument can contain the byte that hides its end.
std::string escape_list_syntax(const std::string& argument) {
  return argument.ends_with(']') ? argument + '\0' : argument;
}

std::string unescape_list_syntax(std::string value) {
  std::erase(value, '\0');
  return value;
}

int report_error(const std::exception& error, int exit_code) {
  constexpr std::string_view kPrefix = "chainps: ";
  const std::string message = replace_control_characters_in_lines(error.what());
  flush_log();
  fmt::print(stderr, "{}{}\n", message.starts_with(kPrefix) ? "" : kPrefix, message);
  return exit_code;
}

/// An empty value usually comes from an unset shell variable, and must not act like an omitted option. An option is a
/// path or a number if its type name says so.
void add_value_checks(CLI::App& command) {
  const auto check_path = [](const std::string& value) { return validate_file_path(value).message; };
  const auto check_location = [](const std::string& value) { return validate_location(value).message; };
  const auto check_value = [](const std::string& value) { return value.empty() ? "the value is empty" : ""; };
  for (CLI::Option* option : command.get_options()) {
    if (option->get_type_name().ends_with("|URL")) option->check(check_location);
    if (option->get_expected_min() > 0) option->check(check_value);
    if (contains_value(kPathTypeNames, option->get_type_name())) option->check(check_path);
    const std::string type_name = option->get_type_name();
    // A transform runs first, before the conversion of a size's unit.
    if (contains_value(kNumberTypeNames, type_name.substr(0, type_name.find(':')))) option->transform(normalize_number);
    if (option->get_expected_max() > 0) option->transform(unescape_list_syntax);
  }
  for (CLI::App* subcommand : command.get_subcommands({})) add_value_checks(*subcommand);
}

/// A variable, unlike an option, also reaches the nodes that this process starts.
void apply_log_level_variable() {
  const char* name = std::getenv("CHAINPS_LOG_LEVEL");
  if (name == nullptr) return;
  const auto* level = std::ranges::find(kLogLevelNames, name);
  if (level == kLogLevelNames.end()) {
    throw_error(StatusCode::kInvalidArgument, "CHAINPS_LOG_LEVEL must be one of {}, got '{}'",
                fmt::join(kLogLevelNames, ", "), name);
  }
  set_log_level(static_cast<LogLevel>(level - kLogLevelNames.begin()));
}

int run_command_line(int argc, char** argv) {
  CLI::App app("A sharded, chain-replicated parameter server.", "chainps");
  app.set_version_flag("--version", get_version_text());
  app.require_subcommand(0, 1);
  std::vector<std::string> arguments(argv + 1, argv + argc);
  add_up_commands(app);
  add_local_commands(app);
  add_init_command(app);
  add_node_commands(app);
  add_run_command(app, arguments);
  add_status_command(app);
  add_stop_command(app);
  add_resize_commands(app);
  add_upgrade_command(app);
  add_verify_command(app);
  add_forget_workers_command(app);
  add_checkpoint_commands(app);
  add_catalog_command(app);
  add_queue_command(app);
  add_export_commands(app);
  add_import_command(app);
  add_table_commands(app);
  add_bench_command(app);
  add_value_checks(app);
  std::vector<std::string> variables;
  try {
    apply_log_level_variable();
    variables = add_environment_options(app, arguments);
    std::vector<std::string> reversed_arguments(arguments.size());
    std::ranges::transform(arguments, reversed_arguments.rbegin(), escape_list_syntax);
    app.parse(std::move(reversed_arguments));
    // Checked here because CLI11's own check would not name a misspelt subcommand.
    if (app.get_subcommands().empty()) throw CLI::RequiredError("a subcommand (see --help)");
    return EXIT_SUCCESS;
  } catch (const CLI::Success& request) {
    return app.exit(request);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    if (variables.empty()) return report_error(error, kUsageExitCode);
    const std::string message = fmt::format("{} (with options from {})", error.what(), fmt::join(variables, ", "));
    return report_error(std::runtime_error(message), kUsageExitCode);
  } catch (const std::exception& error) {
    return report_error(error, EXIT_FAILURE);
  }
}

}  // namespace
}  // namespace chainps

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);  // A file size limit then fails the write, like a full disk.
  chainps::disable_openssl_configuration();
  chainps::raise_descriptor_limit();
  chainps::reserve_descriptor_table();
  return chainps::run_command_line(argc, argv);
}
