#pragma once

#include <CLI/CLI.hpp>

// Each function registers subcommands. A subcommand fails by throwing: main prints the message as one line and exits
// with 1. CLI::RuntimeError sets the exit code without a message.
namespace chainps {

void add_up_commands(CLI::App& app);
void add_local_commands(CLI::App& app);
void add_init_command(CLI::App& app);
void add_node_commands(CLI::App& app);
/// Moves the worker's command out of `arguments`, because CLI11 would split a word such as [1,2].
void add_run_command(CLI::App& app, std::vector<std::string>& arguments);
void add_status_command(CLI::App& app);
void add_stop_command(CLI::App& app);
void add_resize_commands(CLI::App& app);
void add_rolling_restart_command(CLI::App& local_group);
void add_upgrade_command(CLI::App& app);
void add_verify_command(CLI::App& app);
void add_forget_workers_command(CLI::App& app);
void add_checkpoint_commands(CLI::App& app);
void add_catalog_command(CLI::App& app);
void add_queue_command(CLI::App& app);
void add_export_commands(CLI::App& app);
void add_import_command(CLI::App& app);
void add_table_commands(CLI::App& app);
void add_bench_command(CLI::App& app);

}  // namespace chainps
