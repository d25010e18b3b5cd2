// Calls a relay's HTTP API (docs/api.md), for the command line and the lab.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "api/json.h"
#include "base/ids.h"
#include "base/time.h"

namespace httplib {
class ClientImpl;
}

namespace tw::api {

/// An error always has the API's shape, even if the relay could not be reached.
struct Answer {
  /// 0 if no reply came. The code is then "refused" if the connection was, or else "unreachable".
  int status = 0;
  Json body;
  bool distrusted = false;  ///< No reply came because its certificate was refused.

  static Answer failure(int status, std::string_view code, const std::string& message);

  [[nodiscard]] bool ok() const { return status / 100 == 2; }
  /// Both are empty if ok().
  [[nodiscard]] std::string code() const;
  [[nodiscard]] std::string message() const;
};

/// One connection, kept open and opened again as needed. Calls block, so use one for each thread.
/// Making one makes the process ignore SIGPIPE.
class Client {
 public:
  struct Settings {
    std::string url;  ///< "http://127.0.0.1:7080", or "https://example.net/relays" behind a proxy.
    std::string token;
    Duration timeout = 15s;         ///< For each of connecting, sending and waiting.
    std::filesystem::path ca_file;  ///< Whom to trust for https. The system's list if empty.
  };

  /// Throws std::invalid_argument for a URL or a token that HTTP cannot carry.
  explicit Client(const Settings& settings);
  Client(Client&& other) noexcept;
  Client& operator=(Client&& other) noexcept;
  ~Client();

  Answer create(const Json& match) { return post("/v1/matches", to_text(match)); }
  Answer look_up(const MatchId& match);
  Answer end(const MatchId& match);
  Answer result(const MatchId& match);
  Answer endings(const std::string& cursor);
  Answer ping_ticket() { return post("/v1/ping-tickets"); }
  Answer status() { return get("/v1/status"); }
  Answer activity(std::uint64_t cursor) { return get("/v1/activity?cursor=" + std::to_string(cursor)); }
  Answer drain() { return post("/v1/drain"); }
  Answer ready() { return get("/readyz"); }

  Answer get(const std::string& path);
  /// The body of a success goes to `out`. One that breaks off counts as no reply.
  Answer download(const std::string& path, std::ostream& out);
  Answer post(const std::string& path, const std::string& body = "");

 private:
  std::string url_;     ///< For messages.
  std::string prefix_;  ///< Of every path.
  std::unique_ptr<httplib::ClientImpl> http_;
};

}  // namespace tw::api
