#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "net/cluster_file.h"

// How chainps configures the etcd members that it starts, on one machine or on several.
namespace chainps {

struct EtcdMember {
  std::string name;
  std::string client_address;  // host:port
  std::string peer_address;
};

/// Searches PATH. Throws kNotFound with installation instructions.
[[nodiscard]] std::filesystem::path find_etcd_executable();

/// Writes new TLS credentials for `members` and their clients to private files in `directory`, and sets the etcd
/// fields of `cluster`.
void configure_etcd(const std::vector<EtcdMember>& members, const std::filesystem::path& directory,
                    ClusterFile& cluster);

/// Returns the command that runs `member`, one of `members`, with mutual TLS on both of its ports.
[[nodiscard]] std::vector<std::string> make_etcd_command(const EtcdMember& member,
                                                         const std::vector<EtcdMember>& members,
                                                         const ClusterFile& cluster,
                                                         const std::filesystem::path& data_directory);

/// False also if the member does not answer promptly.
[[nodiscard]] bool is_etcd_leader(const ClusterFile& cluster, const std::string& client_address);

}  // namespace chainps
