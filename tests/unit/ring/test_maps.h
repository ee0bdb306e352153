#pragma once

#include <initializer_list>
#include <string>
#include <vector>

#include "ring/placement.h"

namespace chainps {

inline ServerInfo make_server(uint64_t id, bool is_spare = false) {
  const std::string name = "s" + std::to_string(id);
  return {.id = ServerId{id}, .name = name, .address = name + ":1", .starts_as_spare = is_spare};
}

/// Returns servers with the ids 1, 2 and so on, the spares last.
inline std::vector<ServerInfo> make_servers(uint32_t server_count, uint32_t spare_count = 0) {
  std::vector<ServerInfo> servers;
  for (uint32_t id = 1; id <= server_count + spare_count; ++id) servers.push_back(make_server(id, id > server_count));
  return servers;
}

inline std::vector<ServerId> make_ids(std::initializer_list<uint64_t> numbers) {
  std::vector<ServerId> ids;
  for (const uint64_t number : numbers) ids.push_back(ServerId{number});
  return ids;
}

}  // namespace chainps
