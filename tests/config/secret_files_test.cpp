#include <gmock/gmock.h>
#include <sys/stat.h>

#include "config/mesh_file.h"
#include "config/secret_reader.h"
#include "tests/base/scratch.h"

namespace tw {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

class SecretFiles : public testing::Test {
 protected:
  SecretFiles() {
    save("secret", secret);
    save("other", to_hex(fresh_secret()));
    save("token", token);
    save("reader", to_hex(fresh_secret()));
  }

  void save(const std::string& name, const std::string& text) const {
    std::ofstream(folder.path / name, std::ios::binary) << text;
  }

  [[nodiscard]] MeshFile parse(const std::string& top = "secret_file = 'secret'") const {
    return parse_mesh_file(top + R"(
other_secret_file = "other"
token_file = "token"
tokens = [{name = "reader", scope = "read", token_file = "reader"}]
sites = [{name = "paris"}]
relays = [{id = 1, name = "paris-1", site = "paris", address = "127.0.0.1:7000", api = "127.0.0.1:7080"}]
)",
                           path);
  }

  [[nodiscard]] std::string complaint(const std::string& top = "secret_file = 'secret'") const {
    try {
      static_cast<void>(parse(top));
    } catch (const ConfigError& error) {
      EXPECT_THAT(error.what(), Not(HasSubstr(secret)));
      return error.what();
    }
    return "";
  }

  ScratchFolder folder;
  std::filesystem::path path = folder.path / "mesh.toml";
  std::string secret = to_hex(fresh_secret());
  std::string token = to_hex(fresh_secret());
};

TEST_F(SecretFiles, MeanTheSameHoweverTheyWereSaved) {
  const std::string fingerprint = parse("secret = '" + secret + "'").fingerprint();
  for (const char* before : {"", "\xef\xbb\xbf", " \n"}) {
    for (const char* after : {"", "\n", "\r\n", " \r\n\r\n"}) {
      save("secret", before + secret + after);
      save("token", before + token + after);
      EXPECT_EQ(parse().token, token);
      EXPECT_EQ(parse().fingerprint(), fingerprint);
    }
  }
}

TEST_F(SecretFiles, MistakesAreNamedAndNothingIsQuoted) {
  EXPECT_THAT(complaint("secret_file = '" + secret + "'"),
              HasSubstr(":1: secret_file names a file that cannot be read: No such file"));
  EXPECT_THAT(complaint("secret_file = 'secret'\nsecret = '" + secret + "'"), HasSubstr("together"));
  ASSERT_EQ(mkfifo((folder.path / "pipe").c_str(), 0600), 0);
  EXPECT_THAT(complaint("secret_file = 'pipe'"), HasSubstr("not a regular file"));
  const std::map<std::string, std::string> complaints{{"\n", "is empty"},
                                                      {secret + "\n" + secret, "several lines"},
                                                      {"secret=" + secret, "64 hexadecimal digits"},
                                                      {{'\xff', '\xfe', '7', '\0'}, "UTF-16"},
                                                      {std::string(64, '0'), "is weak"},
                                                      {std::string(5000, '0'), "larger than"},
                                                      {token, "must differ from the secret"}};
  for (const auto& [text, expected] : complaints) {
    save("secret", text);
    EXPECT_THAT(complaint(), HasSubstr(expected));
  }
  save("secret", secret);
  save("reader", token);
  EXPECT_THAT(complaint(), HasSubstr(":4: tokens.token_file is the same as on line 3"));
}

TEST_F(SecretFiles, AJoinedRelaysMayHoldTwo) {
  const auto read = [&](const std::string& text) {
    save("secret", text);
    const toml::table options{{"secret_file", (folder.path / "secret").string()}};
    return SecretSource(TomlTable::of_options(options), "secret").as_secrets();
  };
  const Secret second = fresh_secret();
  for (const char* const gap : {"\n", "\r\n", " \n\n", " ", "\r\n\xef\xbb\xbf"})
    EXPECT_EQ(read(secret + gap + to_hex(second) + "\n"), (std::vector{read(secret).at(0), second}));
  const std::map<std::string, std::string> complaints{
      {secret + secret, "give each a line"},
      {secret + "\n" + secret + "\n" + secret, "rotation's two"},
      {secret + "\nnext", "64 hexadecimal digits"}};
  for (const auto& mistake : complaints)
    EXPECT_THAT([&] { read(mistake.first); },
                ::testing::ThrowsMessage<ConfigError>(HasSubstr(mistake.second)));
}

TEST_F(SecretFiles, StayOutOfAMeshFileThatIsWritten) {
  const MeshFile file = parse();
  const std::string text = to_toml(file);
  for (const std::string& value : {secret, to_hex(file.other_secret.value()), token, file.tokens[0].token})
    EXPECT_THAT(text, Not(HasSubstr(value)));
  EXPECT_EQ(parse_mesh_file(text, path), file);
}

TEST_F(SecretFiles, TheSigningKeyIsNothingThatAJoinedRelayHas) {
  MeshFile file = parse();
  const Secret derived = file.mesh().signing_key;
  file.secret = fresh_secret();
  EXPECT_EQ(file.mesh().signing_key, derived);
  file.token += "x";
  EXPECT_NE(file.mesh().signing_key, derived);

  const std::string lines = "secret_file = 'secret'\nsigning_key_file = 'signing'";
  save("signing", secret);
  EXPECT_THAT(complaint(lines), HasSubstr("must differ from the secret"));
  const Secret key = fresh_secret();
  save("signing", to_hex(key));
  file = parse(lines);
  EXPECT_EQ(file.mesh().signing_key, key);
  EXPECT_NE(file.fingerprint(), parse().fingerprint());
  EXPECT_TRUE(file.files_with_secrets(path).contains(folder.path / "signing"));
  EXPECT_EQ(parse_mesh_file(to_toml(file), path), file);
}

TEST_F(SecretFiles, AreThoseThatMustBePrivate) {
  const auto in = [&](const char* name) { return folder.path / name; };
  EXPECT_THAT(parse().files_with_secrets(path),
              ElementsAre(in("other"), in("reader"), in("secret"), in("token")));
  EXPECT_THAT(parse("secret = '" + secret + "'").files_with_secrets(path),
              ElementsAre(path, in("other"), in("reader"), in("token")));
}

}  // namespace
}  // namespace tw
