#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "net/cluster_file.h"

// How chainps configures the etcd members that it starts, on one machine or on several. A member is identified by its
// index in the cluster file's `etcd_endpoints` and `etcd_peers`.
namespace chainps {

/// Beside the cluster file. Holds etcd's credentials and, by default, each member's data directory.
inline constexpr const char* kEtcdDirectoryName = "etcd";

struct EtcdAddresses {
  std::string client_address;  // host:port
  std::string peer_address;    // On the same host.
};

/// Searches PATH. Throws kNotFound with installation instructions.
[[nodiscard]] std::filesystem::path find_etcd_executable();

/// Returns the major and minor version of that executable. Throws if it is too old.
std::pair<int, int> read_etcd_version();

/// Writes new TLS credentials for `members` and their clients to private files in `directory`, and sets the etcd
/// fields of `cluster`.
void configure_etcd(const std::vector<EtcdAddresses>& members, const std::filesystem::path& directory,
                    ClusterFile& cluster);

[[nodiscard]] std::string make_etcd_url(const std::string& address);
[[nodiscard]] std::string get_etcd_member_name(size_t member_index);
[[nodiscard]] std::string get_etcd_peer_url(const ClusterFile& cluster, size_t member_index);

using EtcdPeerUrls = std::map<size_t, std::string>;  // By member index.

struct EtcdCommandOptions {
  size_t member_index = 0;
  std::filesystem::path data_directory;
  /// With an empty `data_directory`, the member joins these, or creates a new etcd cluster if there are none.
  EtcdPeerUrls other_members;
  uint16_t private_client_port = 0;  // If not 0, the member listens on none of the cluster file's ports.
  bool forces_new_cluster = false;   // Removes all other members from the configuration in `data_directory`.
};

/// Returns the command that runs a member with mutual TLS on both of its ports.
[[nodiscard]] std::vector<std::string> make_etcd_command(const ClusterFile& cluster, const EtcdCommandOptions& options);

/// Removes the variables from this process's environment that etcd would take as options or as proxies for its peers.
/// The caller must have no other thread.
void clear_etcd_environment();

/// False also if the member does not answer promptly.
[[nodiscard]] bool is_etcd_leader(const ClusterFile& cluster, const std::string& client_address);

}  // namespace chainps
