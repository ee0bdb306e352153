#include "etcd/configuration.h"

#include <unistd.h>

#include <boost/algorithm/string/predicate.hpp>

#include <cstdlib>
#include <cstring>
#include <optional>
#include <random>
#include <sstream>

#include "base/error.h"
#include "etcd/certificates.h"
#include "etcd/connection.h"
#include "net/address.h"
#include "os/file.h"
#include "os/process.h"

namespace chainps {
namespace {

constexpr std::string_view kEtcdScheme = "https://";

std::string choose_listen_url(std::string_view url, std::optional<uint16_t> port) {
  HostPort address = choose_listen_address(url.substr(kEtcdScheme.size()));
  address.port = port.value_or(address.port);
  return make_etcd_url(address.to_string());
}

}  // namespace

std::string make_etcd_url(const std::string& address) { return std::string(kEtcdScheme) + address; }

std::filesystem::path find_etcd_executable() {
  const char* search_path = std::getenv("PATH");
  std::istringstream directories(search_path != nullptr ? search_path : "");
  for (std::string directory; std::getline(directories, directory, ':');) {
    const auto candidate = std::filesystem::path(directory) / "etcd";
    if (access(candidate.c_str(), X_OK) == 0 && is_regular_file(candidate)) return absolute(candidate);
  }
  throw_error(StatusCode::kNotFound,
              "etcd is not on PATH; install version 3.4 or later with 'apt install etcd-server', with "
              "'conda install -c conda-forge etcd' or from https://github.com/etcd-io/etcd/releases");
}

std::pair<int, int> read_etcd_version() {
  const std::string executable = find_etcd_executable();
  const std::string output = read_process_output({executable, "--version"});
  std::pair version(0, 0);
  constexpr std::string_view kLabel = "etcd Version:";
  if (const size_t offset = output.find(kLabel); offset != std::string::npos) {
    std::istringstream stream(output.substr(offset + kLabel.size()));
    (stream >> version.first).ignore() >> version.second;
  }
  if (version >= std::pair(3, 4)) return version;
  throw_error(StatusCode::kInvalidArgument, "'{} --version' prints {:?}, but version 3.4 or later is required",
              executable, output.substr(0, output.find('\n')));
}

void configure_etcd(const std::vector<EtcdAddresses>& members, const std::filesystem::path& directory,
                    ClusterFile& cluster) {
  std::vector<std::string> hosts;
  for (const EtcdAddresses& member : members) {
    cluster.etcd_endpoints.push_back(make_etcd_url(member.client_address));
    cluster.etcd_peers.push_back(member.peer_address);
    hosts.push_back(HostPort::parse(member.client_address).host);
  }
  create_directories(directory);
  cluster.etcd_ca_file = directory / "etcd-ca.crt";
  cluster.etcd_certificate_file = directory / "etcd.crt";
  cluster.etcd_key_file = directory / "etcd.key";
  const Certificates certificates = generate_certificates(hosts);
  write_file_atomically(cluster.etcd_ca_file, certificates.ca_certificate, kPrivateFileMode);
  write_file_atomically(cluster.etcd_certificate_file, certificates.certificate, kPrivateFileMode);
  write_file_atomically(cluster.etcd_key_file, certificates.private_key, kPrivateFileMode);
}

std::string get_etcd_member_name(size_t member_index) { return fmt::format("etcd-{}", member_index); }

std::string get_etcd_peer_url(const ClusterFile& cluster, size_t member_index) {
  // A joining etcd finds its member id by comparing URLs after resolving each host to its first address, which several
  // machines may share. The user name keeps the URLs distinct.
  return make_etcd_url(get_etcd_member_name(member_index) + "@" + cluster.etcd_peers.at(member_index));
}

std::vector<std::string> make_etcd_command(const ClusterFile& cluster, const EtcdCommandOptions& options) {
  const auto& [member_index, data_directory, other_members, private_client_port, forces_new_cluster] = options;
  const auto if_private = [&](uint16_t port) {
    return options.private_client_port != 0 ? std::optional(port) : std::nullopt;
  };
  const std::string& client_url = cluster.etcd_endpoints.at(member_index);
  const std::string peer_url = get_etcd_peer_url(cluster, member_index);
  std::string members = get_etcd_member_name(member_index) + "=" + peer_url;
  for (const auto& [index, url] : other_members) members += fmt::format(",{}={}", get_etcd_member_name(index), url);
  return {find_etcd_executable(), "--name=" + get_etcd_member_name(member_index),
          "--data-dir=" + data_directory.string(),
          "--listen-client-urls=" + choose_listen_url(client_url, if_private(private_client_port)),
          "--advertise-client-urls=" + client_url,
          "--listen-peer-urls=" + choose_listen_url(make_etcd_url(cluster.etcd_peers[member_index]), if_private(0)),
          "--initial-advertise-peer-urls=" + peer_url, "--initial-cluster=" + members,
          fmt::format("--initial-cluster-state={}", other_members.empty() ? "new" : "existing"),
          fmt::format("--force-new-cluster={}", forces_new_cluster),
          // Gives a new etcd cluster its own id, so that it rejects the data directories of an earlier one.
          fmt::format("--initial-cluster-token={}", std::random_device()()),
          // The check delays each addition by 5 s, and protects nothing here: a learner does not count for the quorum.
          "--strict-reconfig-check=false",
          // A machine with several interfaces may connect from an address that the certificate does not name.
          fmt::format("--{}peer-skip-client-san-verification",
                      read_etcd_version() < std::pair(3, 6) ? "experimental-" : ""),
          "--snapshot-count=1000",  // Bounds the log in memory, whose entries hold whole cluster maps.
          "--heartbeat-interval=50", "--election-timeout=300", "--pre-vote", "--logger=zap", "--log-level=error",
          "--client-cert-auth", "--trusted-ca-file=" + cluster.etcd_ca_file.string(),
          "--cert-file=" + cluster.etcd_certificate_file.string(), "--key-file=" + cluster.etcd_key_file.string(),
          "--peer-client-cert-auth", "--peer-trusted-ca-file=" + cluster.etcd_ca_file.string(),
          "--peer-cert-file=" + cluster.etcd_certificate_file.string(),
          "--peer-key-file=" + cluster.etcd_key_file.string()};
}

void clear_etcd_environment() {
  std::vector<std::string> names;
  for (char** entry = environ; *entry != nullptr; ++entry) names.emplace_back(*entry, std::strcspn(*entry, "="));
  for (const std::string& name : names) {
    // That variable is no option, and etcd 3.4 needs it on any CPU but x86-64 and POWER.
    const bool is_option = name.starts_with("ETCD_") && name != "ETCD_UNSUPPORTED_ARCH";
    if (is_option || boost::iends_with(name, "_proxy")) unsetenv(name.c_str());
  }
}

bool is_etcd_leader(const ClusterFile& cluster, const std::string& client_address) {
  EtcdConnection connection(cluster, make_etcd_url(client_address));
  try {
    nlohmann::json status = connection.post_request("/v3/maintenance/status", nlohmann::json::object(), 500ms);
    return status["leader"] == status["header"]["member_id"];
  } catch (const Error&) {
    return false;
  }
}

}  // namespace chainps
