#pragma once

#include <cstdint>
#include <string_view>

#include "chainps/status.h"

// A protocol version names the messages and stored fields that a release knows. A release that adds any has the next
// number. Its rules are in docs/development.md.
namespace chainps {

/// The first version that connects to others. wire/codec.h encodes later fields so that it can skip them.
inline constexpr uint32_t kBaseProtocolVersion = 4;

#ifdef CHAINPS_TEST_HOOKS
/// This build acts as the next release in the tests of rolling upgrades. See ServerInfo::added_field.
inline constexpr uint32_t kProtocolVersion = 6;
#else
inline constexpr uint32_t kProtocolVersion = 5;
#endif

/// The oldest version of a peer: that of the previous release.
inline constexpr uint32_t kMinProtocolVersion = 4;

/// Returns the release's number, such as "0.4.0".
std::string_view get_release_name();

/// Returns the kInvalidArgument of a node with `node_version` in a cluster that uses the later `active_version`.
Status make_old_build_status(uint32_t active_version, uint32_t node_version = kProtocolVersion);

}  // namespace chainps
