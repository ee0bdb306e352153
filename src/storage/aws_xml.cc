#include "storage/aws_xml.h"

#include <boost/property_tree/xml_parser.hpp>

#include <sstream>

namespace chainps {

XmlDocument::XmlDocument(const std::string& text) : tree_(std::make_shared<boost::property_tree::ptree>()) {
  // S3 sends spaces while it completes an upload.
  std::istringstream stream(text.substr(std::min(text.find('<'), text.size())));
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
