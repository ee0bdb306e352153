#include "cli/environment_options.h"

#include <boost/algorithm/string.hpp>

#include "os/cluster_variable.h"

namespace chainps {

std::vector<std::string> add_environment_options(CLI::App& app, std::vector<std::string>& arguments) {
  CLI::App* command = &app;
  std::string prefix = "CHAINPS_";
  auto first_option = arguments.begin();
  for (; first_option != arguments.end(); ++first_option) {
    const auto matches = command->get_subcommands([&](CLI::App* entry) { return entry->check_name(*first_option); });
    if (matches.empty()) break;
    command = matches.front();
    prefix += command->get_name() + "_";
  }
  if (command == &app) return {};

  std::vector<std::string> variables;
  std::vector<std::string> added_arguments;
  for (const CLI::Option* option : command->get_options()) {
    if (option->get_lnames().empty() || option == command->get_help_ptr()) continue;
    const std::string& name = option->get_lnames().front();
    std::string variable = boost::to_upper_copy(boost::replace_all_copy(prefix + name, "-", "_"));
    if (name == "cluster" && option->get_required() && std::getenv(variable.c_str()) == nullptr)
      variable = kClusterVariable;
    const char* value = std::getenv(variable.c_str());
    const auto names_option = [&](const std::string& word) {
      return option->check_name(word.substr(0, word.find('=')));
    };
    const auto is_option = [&](const std::string& word) { return word.starts_with('-') && names_option(word); };
    if (value == nullptr || std::any_of(first_option, std::find(first_option, arguments.end(), "--"), is_option))
      continue;
    variables.push_back(variable);
    const bool is_flag = option->get_expected_min() == 0;
    const std::string_view text = value;
    if (text.empty()) throw CLI::ValidationError(variable, "the value is empty");
    if (!is_flag) {
      added_arguments.push_back("--" + name + "=" + value);
    } else if (text == "1" || text == "true") {
      added_arguments.push_back("--" + name);
    } else if (text != "0" && text != "false") {
      throw CLI::ValidationError(variable, "'" + std::string(text) + "' is not 1, true, 0 or false");
    }
  }
  // After the given options, so that an option with several values takes no positional argument.
  arguments.insert(std::find(first_option, arguments.end(), "--"), added_arguments.begin(), added_arguments.end());
  return variables;
}

}  // namespace chainps
