// From a MeshFile to text that a person can go on editing, and to the disk.
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <sstream>
#include <system_error>

#include "config/mesh_file.h"
#include "config/toml_reader.h"

namespace tw {
namespace {

/// toml++ spells the values. The lines are ours, because its tables would sort the keys.
class TomlText {
 public:
  void line(std::string_view text) { out_ << text << '\n'; }
  void begin(std::string_view list) { out_ << "\n[[" << list << "]]\n"; }

  template <class Value>
  void put(std::string_view key, const Value& value) {
    const toml::value node(value);
    out_ << key << " = " << toml::toml_formatter(node, toml::format_flags::allow_unicode_strings) << '\n';
  }

  void put_list(std::string_view key, const std::vector<std::string>& values) {
    toml::array list;
    list.insert(list.cend(), values.begin(), values.end());
    out_ << key << " = " << toml::toml_formatter(list, toml::format_flags::allow_unicode_strings) << '\n';
  }

  /// One that came from a file of its own stays there.
  void put_secret(std::string_view key, const std::string& value, const std::filesystem::path& file) {
    if (file.empty()) return put(key, value);
    put(fmt::format("{}_file", key), file.string());
  }

  [[nodiscard]] std::string text() const { return out_.str(); }

 private:
  std::ostringstream out_;
};

void put_relay(TomlText& out, const RelayEntry& relay) {
  out.begin("relays");
  out.put("id", static_cast<std::int64_t>(relay.id));
  out.put("name", relay.name);
  out.put("site", relay.site);
  out.put("threads", std::int64_t{relay.threads});
  if (!relay.cpus.empty()) out.line(fmt::format("cpus = [{}]", fmt::join(relay.cpus, ", ")));
  if (relay.entry) out.put("entry", true);
  if (!relay.is_private) out.put("address", address_text(relay.address, relay.address_name));
  if (relay.is_private || relay.has_own_trunk_address())
    out.put("trunk_address", address_text(relay.trunk_address, relay.trunk_name));
  if (relay.bind != relay.address || !relay.address_name.empty()) out.put("bind", relay.bind.to_string());
  if (relay.trunk_bind) out.put("trunk_bind", relay.trunk_bind->to_string());
  out.put("api", address_text(relay.api, relay.api_name));
  if (relay.api_plain_http) out.put("api_plain_http", true);
  if (relay.tls) {
    out.put("tls_certificate", relay.tls->certificate.string());
    out.put("tls_key", relay.tls->key.string());
  }
  if (const std::optional<GatewayEntry>& gateway = relay.gateway) {
    out.put("gateway", gateway->address);
    out.put("gateway_bind", gateway->bind.to_string());
    if (gateway->tls) {
      out.put("gateway_certificate", gateway->tls->certificate.string());
      out.put("gateway_key", gateway->tls->key.string());
    }
  }
  if (!relay.data.empty()) out.put("data", relay.data.string());
  if (relay.recordings_mib != kRecordingsMibDefault)
    out.put("recordings_mib", std::int64_t{relay.recordings_mib});
  if (relay.egress_mbit_s != 0) out.put("egress_mbit_s", relay.egress_mbit_s);
  if (relay.datagrams_s != 0) out.put("datagrams_s", std::int64_t{relay.datagrams_s});
  if (relay.proves_xdp || !relay.xdp_interface.empty()) out.put("io", relay.proves_xdp ? "auto" : "xdp");
  if (!relay.xdp_interface.empty()) out.put("interface", relay.xdp_interface);
}

/// Returns whether `text` is on the disk, and closes the descriptor.
bool write_and_close(int descriptor, std::string_view text) {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> stream(fdopen(descriptor, "w"), std::fclose);
  return stream && std::fwrite(text.data(), 1, text.size(), stream.get()) == text.size() &&
         std::fflush(stream.get()) == 0 && fsync(descriptor) == 0;
}

}  // namespace

std::string to_toml(const MeshFile& file) {
  TomlText out;
  out.line("# A Tidewater mesh. Every relay gets the same copy. If it holds secrets, keep it mode 0600.");
  out.put("version", std::int64_t{file.version});
  out.put_secret("secret", to_hex(file.secret), file.secret_file);
  if (file.other_secret) out.put_secret("other_secret", to_hex(*file.other_secret), file.other_secret_file);
  if (file.signing_key) out.put_secret("signing_key", to_hex(*file.signing_key), file.signing_key_file);
  out.put_secret("token", file.token, file.token_file);
  out.put("seats", std::int64_t{file.seats});
  if (file.retention_days) out.line(fmt::format("retention_days = {}", *file.retention_days));
  if (file.expired_through != 0) {
    out.line(fmt::format("expired_through = {}{}", file.expired_through,
                         file.expiry_check != 0 ? fmt::format("_{:06}", file.expiry_check) : ""));
  }
  if (file.founded) out.line("founded = true");
  if (file.hide_seats) out.line(fmt::format("hide_seats = {}", *file.hide_seats));
  if (!file.origins.empty()) out.line(fmt::format(R"(origins = ["{}"])", fmt::join(file.origins, R"(", ")")));
  for (const ScopedToken& token : file.tokens) {
    out.begin("tokens");
    out.put("name", token.name);
    out.put("scope", std::string(to_string(token.scope)));
    if (!token.games.empty()) out.put_list("games", token.games);
    out.put_secret("token", token.token, token.file);
    if (!token.other_token.empty()) out.put_secret("other_token", token.other_token, token.other_file);
  }
  for (const GameEntry& game : file.games) {
    out.begin("games");
    out.put("path", game.path.string());
    if (!game.options.empty()) out.put("options", game.options);
  }
  for (const std::string& site : file.sites) {
    out.begin("sites");
    out.put("name", site);
    if (file.site_ids.contains(site)) out.put("id", file.site_ids.at(site));
    if (const auto place = file.places.find(site); place != file.places.end()) {
      out.line(fmt::format("latitude = {}\nlongitude = {}", place->second.latitude, place->second.longitude));
    }
  }
  for (const RelayEntry& relay : file.relays) put_relay(out, relay);
  return out.text();
}

void write_mesh_file(const MeshFile& file, const std::filesystem::path& path, IfExists if_exists) {
  const std::string text = to_toml(file);
  parse_mesh_file(text, path);

  // mkostemp gives mode 0600. link, unlike rename, fails if its target exists.
  std::string draft = path.string() + ".XXXXXX";
  const int descriptor = mkostemp(draft.data(), O_CLOEXEC);
  const auto publish = if_exists == IfExists::kReplace ? std::rename : link;
  const bool written =
      descriptor >= 0 && write_and_close(descriptor, text) && publish(draft.c_str(), path.c_str()) == 0;
  const int cause = errno;
  if (descriptor >= 0) unlink(draft.c_str());
  if (!written) {
    throw ConfigError(
        fmt::format("cannot write {}: {}", path.string(), std::generic_category().message(cause)));
  }
}

}  // namespace tw
