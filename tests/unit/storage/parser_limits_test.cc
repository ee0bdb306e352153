#include <gtest/gtest.h>

#include "base/bounded_json.h"
#include "storage/aws_xml.h"

namespace chainps {
namespace {

std::string repeat_text(std::string_view text, size_t count) {
  std::string result;
  for (size_t index = 0; index < count; ++index) result += text;
  return result;
}

TEST(XmlDocument, ReadsAFullPageWithAttributesCommentsAndEntities) {
  const std::string key = repeat_text("&amp;", 1024);
  const XmlDocument document(R"(  <?xml version="1.0"?> <!-- comment --> <List xmlns="http://a/b/"><Empty/>)" +
                             repeat_text("<Contents><Key>" + key + "</Key><Owner a='b' /></Contents>", 1000) +
                             "<Token> a </Token></List>\n");
  EXPECT_EQ(document.list_texts("List", "Contents", "Key"), std::vector(1000, std::string(1024, '&')));
  EXPECT_TRUE(document.has_element("List.Empty"));
  EXPECT_EQ(document.get_text("List.Token"), " a ");
}

TEST(XmlDocument, HasNoElementsIfItIsTooDeepOrTooLarge) {
  for (const std::string_view level : {"<p>", "<p a='></p>'>", "<p><!--></p>-->", R"(<p="a b="/>">)",
                                       "<p><![CDATA[></p>]]>", "<p><?a ></p>?>", "<<p>"}) {
    EXPECT_FALSE(XmlDocument("<a>" + repeat_text(level, 60'000)).has_element("a")) << level;
  }
  EXPECT_TRUE(XmlDocument(repeat_text("<a>", 32) + repeat_text("</a>", 32)).has_element("a"));
  EXPECT_FALSE(XmlDocument(repeat_text("<a>", 33) + repeat_text("</a>", 33)).has_element("a"));
  EXPECT_FALSE(XmlDocument("<a>" + repeat_text("<b/>", XmlDocument::kMaxTagCount) + "</a>").has_element("a"));
  EXPECT_FALSE(XmlDocument("<a>" + std::string(XmlDocument::kMaxBytes, 'b') + "</a>").has_element("a"));
}

TEST(BoundedJson, RefusesDeepAndLargeDocumentsButNotBracketsInStrings) {
  EXPECT_TRUE(parse_bounded_json(repeat_text("[", 32) + repeat_text("]", 32)).is_array());
  EXPECT_TRUE(parse_bounded_json(R"(["\\", "\")" + repeat_text("[", 100) + "\"]").is_array());
  EXPECT_THROW(parse_bounded_json(repeat_text("[", 33) + repeat_text("]", 33)), nlohmann::json::exception);
  EXPECT_TRUE(try_parse_bounded_json("[" + repeat_text("0,", kMaxJsonValueCount) + "0]").is_null());
}

}  // namespace
}  // namespace chainps
