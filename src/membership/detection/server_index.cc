#include "membership/detection/server_index.h"

#include <algorithm>

#include "base/hash.h"

namespace chainps {

template <class VisitKeys>
std::vector<const ServerView*> ServerIndex::find_servers(std::optional<Entries>& entries, uint64_t key,
                                                         const VisitKeys& visit_keys) {
  constexpr auto kKey = &Entries::value_type::first;
  if (!entries) {
    entries.emplace();
    for (const auto& entry : servers_)
      visit_keys(entry.second, [&](uint64_t server_key) { entries->emplace_back(server_key, &entry.second); });
    std::ranges::stable_sort(*entries, {}, kKey);
    entries->erase(std::unique(entries->begin(), entries->end()), entries->end());
  }
  std::vector<const ServerView*> servers;
  for (const auto& entry : std::ranges::equal_range(*entries, key, {}, kKey)) servers.push_back(entry.second);
  return servers;
}

std::vector<const ServerView*> ServerIndex::list_link_reporters(ServerId peer) {
  return find_servers(link_peers_, to_underlying(peer), [](const ServerView& server, const auto& add_key) {
    for (const ThreadView& thread : server.threads) {
      for (const LinkReport& link : thread.heartbeat.links) add_key(to_underlying(link.peer));
    }
  });
}

std::vector<const ServerView*> ServerIndex::list_servers_at(const std::string& address) {
  return find_servers(addresses_, hash_string(address), [&](const ServerView& server, const auto& add_key) {
    add_key(hash_string(server.info.address));
  });
}

std::vector<const ServerView*> ServerIndex::list_directory_users(const ServerInfo& server) {
  const auto visit_keys = [](const ServerView& user, const auto& add_key) {
    if (user.info.directory_id != DiskId{} || user.info.is_durable()) add_key(to_underlying(user.info.directory_id));
    for (const ServerId predecessor : user.info.predecessors) add_key(to_underlying(predecessor));
    for (const ServerId predecessor : user.info.stopped_predecessors) add_key(to_underlying(predecessor));
  };
  std::vector<const ServerView*> users = find_servers(directories_, to_underlying(server.directory_id), visit_keys);
  for (const ServerView* user : find_servers(directories_, to_underlying(server.id), visit_keys)) {
    if (!contains_value(users, user)) users.push_back(user);
  }
  std::erase_if(users, [&](const ServerView* user) { return user->info.id == server.id; });
  return users;
}

}  // namespace chainps
