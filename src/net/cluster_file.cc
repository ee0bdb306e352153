#include "net/cluster_file.h"

#include <toml++/toml.h>

#include <array>
#include <limits>
#include <sstream>

#include "base/retention.h"
#include "net/address.h"
#include "os/file.h"
#include "os/location.h"
#include "os/path_checks.h"
#include "os/toml_reader.h"

namespace chainps {
namespace {

using Path = std::filesystem::path;

constexpr int64_t kFormatVersion = 1;
constexpr std::array kCountKeys = {
    std::pair{"servers", &ClusterFile::server_count},
    std::pair{"ranges", &ClusterFile::range_count},
    std::pair{"replicas", &ClusterFile::replica_count},
};
constexpr std::array<std::string_view, 2> kCheckpointStorageNames = {"local", "shared"};
constexpr std::array kPathKeys = {
    std::pair{"checkpoint_directory", &ClusterFile::checkpoint_directory},
    std::pair{"etcd_ca_file", &ClusterFile::etcd_ca_file},
    std::pair{"etcd_certificate_file", &ClusterFile::etcd_certificate_file},
    std::pair{"etcd_key_file", &ClusterFile::etcd_key_file},
    std::pair{"etcd_password_file", &ClusterFile::etcd_password_file},
    std::pair{"secret_file", &ClusterFile::secret_file},
    std::pair{"servers_directory", &ClusterFile::servers_directory},
};

Path get_directory(const Path& path) { return std::filesystem::absolute(path).parent_path(); }

Path make_relative_if_inside(const Path& path, const Path& directory) {
  const Path relative = path.lexically_normal().lexically_relative(directory.lexically_normal());
  return relative.empty() || *relative.begin() == ".." ? path : relative;
}

toml::array make_array(const std::vector<std::string>& strings) {
  toml::array array;
  array.insert(array.end(), strings.begin(), strings.end());
  return array;
}

std::vector<std::string> read_addresses(TomlReader& reader, std::string_view key) {
  std::vector<std::string> addresses = reader.read_strings(key);
  try {
    for (const std::string& address : addresses) HostPort::parse(address);
  } catch (const Error& error) {
    reader.reject_value(key, error.what());
  }
  return addresses;
}

}  // namespace

ClusterFile ClusterFile::read(const Path& path) {
  throw_if_error(validate_file_path(path.native()));
  TomlReader reader = TomlReader::parse_file(path);
  if (reader.read_integer("format_version", 0, std::numeric_limits<int64_t>::max()) != kFormatVersion) {
    reader.reject_value("format_version", fmt::format("this build reads only version {}", kFormatVersion));
  }
  ClusterFile cluster;
  cluster.managers = read_addresses(reader, "managers");
  cluster.etcd_endpoints = reader.read_strings("etcd_endpoints");
  cluster.etcd_peers = read_addresses(reader, "etcd_peers");
  cluster.etcd_prefix = reader.read_string("etcd_prefix", cluster.etcd_prefix);
  cluster.etcd_user = reader.read_string("etcd_user", "");
  for (const auto& [key, member] : kCountKeys)
    cluster.*member = reader.read_integer(key, 1, UINT32_MAX, cluster.*member);
  cluster.shuffles_tokens = reader.read_boolean("shuffle_tokens", false);
  cluster.min_failure_timeout_ms = reader.read_integer("min_failure_timeout_ms", kMinFailureTimeoutMs,
                                                       kMaxFailureTimeoutMs, cluster.min_failure_timeout_ms);
  cluster.encryption = reader.read_enum<Encryption>("encryption", kEncryptionNames, cluster.encryption);
  cluster.durability = reader.read_enum<Durability>("durability", kDurabilityNames, cluster.durability);
  cluster.checkpoint_storage =
      reader.read_enum<CheckpointStorage>("checkpoint_storage", kCheckpointStorageNames, cluster.checkpoint_storage);
  cluster.checkpoint_interval_s =
      reader.read_integer("checkpoint_interval_s", 0, UINT32_MAX, cluster.checkpoint_interval_s);
  cluster.checkpoint_retention = reader.read_strings("checkpoint_retention");
  try {
    parse_retention_rules(cluster.checkpoint_retention);
  } catch (const Error& error) {
    reader.reject_value("checkpoint_retention", error.what());
  }
  cluster.checkpoint_increments = reader.read_integer("checkpoint_increments", 0, kMaxCheckpointIncrements, 0);
  for (const auto& [key, member] : kPathKeys) {
    const std::string value = reader.read_string(key, (cluster.*member).native());
    const Status status =
        member == &ClusterFile::checkpoint_directory ? validate_location(value) : validate_file_path(value);
    if (!status.is_ok()) reader.reject_value(key, status.message);
    if (is_object_location(value)) {
      cluster.*member = resolve_location(value);
    } else {
      cluster.*member = value.empty() ? Path() : get_directory(path) / value;
    }
  }
  reader.reject_unknown_keys();
  if (cluster.managers.empty()) reader.reject_value("managers", "expected at least one address");
  if (!cluster.etcd_peers.empty() && cluster.etcd_peers.size() != cluster.etcd_endpoints.size()) {
    reader.reject_value("etcd_peers", "expected one address for each of etcd_endpoints");
  }
  if (!cluster.etcd_user.empty() && cluster.etcd_password_file.empty()) {
    reader.reject_value("etcd_user", "expected etcd_password_file too");
  }
  if (cluster.checkpoint_directory.empty()) reader.reject_value("checkpoint_directory", "expected a path");
  cluster.checkpoint_directory = resolve_location(cluster.checkpoint_directory.native());
  if (cluster.checkpoint_increments > 0 && !cluster.is_shared_location(cluster.checkpoint_directory.native()))
    reader.reject_value("checkpoint_increments",
                        "expected checkpoint_storage = \"shared\", or an s3:// checkpoint_directory");
  if (cluster.secret_file.empty()) reader.reject_value("secret_file", "expected a path");
  return cluster;
}

bool ClusterFile::is_shared_location(std::string_view location) const {
  return checkpoint_storage == CheckpointStorage::kShared || is_object_location(location);
}

Credentials ClusterFile::read_credentials() const {
  return {.secret = cached_secret ? *cached_secret : read_secret_file(secret_file), .encryption = encryption};
}

void ClusterFile::write(const Path& path) const {
  const Path directory = get_directory(path);
  toml::table table{{"format_version", kFormatVersion},
                    {"managers", make_array(managers)},
                    {"etcd_endpoints", make_array(etcd_endpoints)},
                    {"etcd_peers", make_array(etcd_peers)},
                    {"etcd_prefix", etcd_prefix},
                    {"durability", kDurabilityNames.at(to_underlying(durability))},
                    {"checkpoint_storage", kCheckpointStorageNames.at(static_cast<size_t>(checkpoint_storage))},
                    {"checkpoint_interval_s", checkpoint_interval_s},
                    {"encryption", kEncryptionNames.at(static_cast<size_t>(encryption))}};
  for (const auto& [key, member] : kPathKeys) {
    if (!(this->*member).empty()) table.insert(key, make_relative_if_inside(this->*member, directory).native());
  }
  for (const auto& [key, member] : kCountKeys) table.insert(key, this->*member);
  if (!etcd_user.empty()) table.insert("etcd_user", etcd_user);
  if (!checkpoint_retention.empty()) table.insert("checkpoint_retention", make_array(checkpoint_retention));
  if (checkpoint_increments > 0) table.insert("checkpoint_increments", checkpoint_increments);
  if (shuffles_tokens) table.insert("shuffle_tokens", true);
  if (min_failure_timeout_ms != kDefaultMinFailureTimeoutMs)
    table.insert("min_failure_timeout_ms", min_failure_timeout_ms);
  create_secret_file(directory / secret_file);
  std::ostringstream text;
  text << table << '\n';
  write_file_atomically(path, text.view());
}

}  // namespace chainps
