#pragma once

#include <memory>
#include <string>
#include <vector>

#include <boost/property_tree/ptree_fwd.hpp>

#include "base/units.h"

namespace chainps {

/// The body of a response of S3 or STS. One that is not XML, or exceeds the limits, has no elements. A path is names
/// separated by periods.
class XmlDocument {
 public:
  // The largest response is a page of 1,000 keys of 1 KiB, with up to 30 tags each, in 5 levels.
  static constexpr size_t kMaxBytes = 16 * kMiB;
  static constexpr size_t kMaxTagCount = 200'000;
  static constexpr size_t kMaxDepth = 32;

  explicit XmlDocument(const std::string& text);

  [[nodiscard]] bool has_element(const std::string& path) const;
  /// Returns an empty string if the element is absent.
  [[nodiscard]] std::string get_text(const std::string& path) const;
  /// Returns the text at `field` in each element `name` below `path`.
  [[nodiscard]] std::vector<std::string> list_texts(const std::string& path, const std::string& name,
                                                    const std::string& field) const;

 private:
  std::shared_ptr<boost::property_tree::ptree> tree_;
};

}  // namespace chainps
