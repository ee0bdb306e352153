#include "launcher/etcd.h"

#include <fmt/ranges.h>
#include <unistd.h>

#include <cstdlib>
#include <sstream>

#include "base/containers.h"
#include "launcher/certificates.h"
#include "manager/etcd_connection.h"
#include "net/address.h"
#include "net/file.h"

namespace chainps {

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

void configure_etcd(const std::vector<EtcdMember>& members, const std::filesystem::path& directory,
                    ClusterFile& cluster) {
  std::vector<std::string> hosts;
  for (const EtcdMember& member : members) {
    cluster.etcd_endpoints.push_back("https://" + member.client_address);
    for (const std::string& address : {member.client_address, member.peer_address}) {
      std::string host = HostPort::parse(address).host;
      if (!contains_value(hosts, host)) hosts.push_back(std::move(host));
    }
  }
  cluster.etcd_ca_file = directory / "etcd-ca.crt";
  cluster.etcd_certificate_file = directory / "etcd.crt";
  cluster.etcd_key_file = directory / "etcd.key";
  const Certificates certificates = generate_certificates(hosts);
  write_file_atomically(cluster.etcd_ca_file, certificates.ca_certificate, kPrivateFileMode);
  write_file_atomically(cluster.etcd_certificate_file, certificates.certificate, kPrivateFileMode);
  write_file_atomically(cluster.etcd_key_file, certificates.private_key, kPrivateFileMode);
}

std::vector<std::string> make_etcd_command(const EtcdMember& member, const std::vector<EtcdMember>& members,
                                           const ClusterFile& cluster, const std::filesystem::path& data_directory) {
  std::vector<std::string> peers;
  peers.reserve(members.size());
  for (const EtcdMember& peer : members) peers.push_back(peer.name + "=https://" + peer.peer_address);
  // Every flag exists in etcd 3.4, 3.5 and 3.6.
  return {find_etcd_executable(),
          "--name=" + member.name,
          "--data-dir=" + data_directory.string(),
          "--listen-client-urls=https://" + member.client_address,
          "--advertise-client-urls=https://" + member.client_address,
          "--listen-peer-urls=https://" + member.peer_address,
          "--initial-advertise-peer-urls=https://" + member.peer_address,
          fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
          "--heartbeat-interval=50",
          "--election-timeout=300",
          "--pre-vote",
          "--logger=zap",
          "--client-cert-auth",
          "--trusted-ca-file=" + cluster.etcd_ca_file.string(),
          "--cert-file=" + cluster.etcd_certificate_file.string(),
          "--key-file=" + cluster.etcd_key_file.string(),
          "--peer-client-cert-auth",
          "--peer-trusted-ca-file=" + cluster.etcd_ca_file.string(),
          "--peer-cert-file=" + cluster.etcd_certificate_file.string(),
          "--peer-key-file=" + cluster.etcd_key_file.string()};
}

bool is_etcd_leader(const ClusterFile& cluster, const std::string& client_address) {
  EtcdConnection connection(cluster, "https://" + client_address);
  try {
    nlohmann::json status = connection.post_request("/v3/maintenance/status", nlohmann::json::object(), 500ms);
    return status["leader"] == status["header"]["member_id"];
  } catch (const Error&) {
    return false;
  }
}

}  // namespace chainps
