// Secrets and tokens, written in the mesh file or in files of their own.
#pragma once

#include "config/mesh_file.h"
#include "config/toml_reader.h"

namespace tw {

/// The text of KEY, or of the file that KEY_file names. Every call throws ConfigError, which quotes neither
/// the text nor the path, since a secret may have been typed in the path's place.
class SecretSource {
 public:
  SecretSource(TomlTable table, const std::string& key);

  [[nodiscard]] Secret as_secret() const;
  /// One, or two on a line each.
  [[nodiscard]] std::vector<Secret> as_secrets() const;
  /// It must not be one of the secrets of `mesh`.
  [[nodiscard]] std::string as_token(const MeshFile& mesh) const;

  /// Whichever of the two the table has.
  [[nodiscard]] const std::string& key() const { return key_; }
  /// Empty if the text is in the table.
  [[nodiscard]] const std::filesystem::path& file() const { return file_; }

 private:
  [[nodiscard]] std::string read_file() const;
  [[nodiscard]] Secret secret_in(std::string_view digits) const;
  void require_one_line() const;
  void require_random(ByteView value) const;
  [[noreturn]] void fail(std::string_view complaint) const;

  TomlTable table_;
  std::string key_;
  std::filesystem::path file_;
  std::string text_;
};

}  // namespace tw
