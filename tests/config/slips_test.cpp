// A secret that lands in the wrong place of a mesh file stays out of the complaint.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "config/mesh_file.h"
#include "config/toml_reader.h"

namespace tw {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

constexpr std::string_view kRelay = R"(
[[sites]]
name = "oslo"
[[relays]]
id = 1
name = "oslo-1"
address = "127.0.0.1:7000"
api = "127.0.0.1:7080"
)";

std::string complaint_at(const std::string& slip) {
  const std::string text = fmt::format("secret = '{}'\ntoken = '{}'\n{}{}\n", to_hex(fresh_secret()),
                                       to_hex(fresh_secret()), kRelay, slip);
  try {
    parse_mesh_file(text, "mesh.toml");
  } catch (const ConfigError& error) {
    return error.what();
  }
  return "";
}

TEST(Slips, NoComplaintQuotesASecret) {
  ASSERT_EQ(complaint_at("site = 'oslo'"), "");
  for (const std::string secret : {"8d1f03b7a9c24e6f5b70d3e1c4a8962f", "81930472659104837261509483726150",
                                   "5c0e9a17d3b8f2461e7a90c4b5d2836f8d1f03b7a9c24e6f5b70d3e1c4a8962f"}) {
    for (const char* const slip :
         {"other_secret = 0x{0}", "{0} = 1", "'token={0}' = 1", "{0} = 1\n{0} = 2", "[{0}]", "[{0}]\n[{0}]",
          "[[{0}]]\n[{0}]", "token = {0}", "token = {0}e999", "token = -{0}", "site = '{0}'",
          "site = 'oslo'\n[[sites]]\nname = '{0}'",
          "site = 'oslo'\ntls_certificate = 'a'\ntls_key = '''-----BEGIN PRIVATE KEY-----\n{0}'''"}) {
      EXPECT_THAT(complaint_at(fmt::format(fmt::runtime(slip), secret)),
                  AllOf(HasSubstr("mesh.toml:"), Not(HasSubstr(secret.substr(4, 12)))))
          << slip;
    }
    EXPECT_THAT([&] { read_mesh_file(secret); }, testing::ThrowsMessage<ConfigError>(Not(HasSubstr(secret))));
  }
}

}  // namespace
}  // namespace tw
