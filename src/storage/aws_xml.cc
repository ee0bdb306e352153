#include "storage/aws_xml.h"

#include <boost/property_tree/xml_parser.hpp>

#include <sstream>

namespace chainps {

namespace {

/// Returns the elements and their texts, without attributes, comments and declarations. Returns an empty string if they
/// exceed the limits, or if `text` has a CDATA section.
///
/// Invariant: the result has no markup but the tags that were counted here. Boost's parser recurses once per level, and
/// a quoted or commented end tag would otherwise hide a level.
std::string extract_elements(std::string_view text) {
  if (text.size() > XmlDocument::kMaxBytes) return {};
  std::string result;
  size_t depth = 0;
  size_t tag_count = 0;
  for (size_t start = 0; (start = text.find('<')) != std::string_view::npos;) {
    // Outside the root element, S3 sends spaces while it completes an upload.
    if (depth > 0) result += text.substr(0, start);
    const size_t end = text.find('>', start);
    if (end == std::string_view::npos || ++tag_count > XmlDocument::kMaxTagCount) return {};
    const std::string_view tag = text.substr(start + 1, end - start - 1);
    text.remove_prefix(end + 1);
    if (tag.starts_with("![")) return {};
    if (tag.starts_with('?') || tag.starts_with('!')) continue;
    const bool is_end_tag = tag.starts_with('/');
    const std::string_view rest = tag.substr(is_end_tag ? 1 : 0);
    const std::string_view name = rest.substr(0, rest.find_first_of(" \t\r\n/"));
    if (is_end_tag ? depth == 0 : depth == XmlDocument::kMaxDepth) return {};
    if (is_end_tag) {
      --depth;
      result.append("</").append(name).append(">");
    } else {
      depth += tag.ends_with('/') ? 0 : 1;
      result.append("<").append(name).append(tag.ends_with('/') ? "/>" : ">");
    }
  }
  return result;
}

}  // namespace

XmlDocument::XmlDocument(const std::string& text) : tree_(std::make_shared<boost::property_tree::ptree>()) {
  std::istringstream stream(extract_elements(text));
  try {
    boost::property_tree::read_xml(stream, *tree_);
  } catch (const boost::property_tree::ptree_error&) {
    tree_->clear();
  }
}

bool XmlDocument::has_element(const std::string& path) const { return tree_->get_child_optional(path).has_value(); }

std::string XmlDocument::get_text(const std::string& path) const { return tree_->get(path, ""); }

std::vector<std::string> XmlDocument::list_texts(const std::string& path, const std::string& name,
                                                 const std::string& field) const {
  std::vector<std::string> texts;
  if (!has_element(path)) return texts;
  for (const auto& [child_name, child] : tree_->get_child(path)) {
    if (child_name == name) texts.push_back(child.get(field, ""));
  }
  return texts;
}

}  // namespace chainps
