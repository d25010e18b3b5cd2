#include "api/client.h"

#include <fmt/format.h>
#include <httplib.h>

#include <algorithm>
#include <csignal>
#include <regex>
#include <stdexcept>

#include "api/tls_client.h"
#include "config/discretion.h"
#include "crypto/keys.h"

namespace tw::api {
namespace {

constexpr std::size_t kUrlBytesMax = 300;

std::string_view explain(httplib::Error error) {
  switch (error) {
    case httplib::Error::Connection:
    case httplib::Error::ConnectionTimeout:
      return "cannot connect; is the relay running?";
    case httplib::Error::SSLConnection:
      return "the TLS handshake failed; does it serve plain http?";
    case httplib::Error::SSLLoadingCerts:
      return "cannot read the file of trusted certificates";
    case httplib::Error::SSLServerVerification:
      return "its certificate is not trusted, or is for another name";
    default:
      return "the connection closed or timed out before a reply came";
  }
}

bool is_api_error(const Json& body) {
  const auto is_text = [&](const char* key) {
    return body["error"].contains(key) && body["error"][key].is_string();
  };
  return body.contains("error") && is_text("code") && is_text("message");
}

Answer to_answer(const httplib::Result& result, const std::string& url) {
  if (!result) {
    Answer failure =
        Answer::failure(0, result.error() == httplib::Error::Connection ? "refused" : "unreachable",
                        fmt::format("{}: {}", url, explain(result.error())));
    failure.distrusted = result.error() == httplib::Error::SSLServerVerification;
    return failure;
  }
  Answer answer{result->status, Json::parse(result->body, nullptr, false)};
  if (answer.ok() ? answer.body.is_object() : is_api_error(answer.body)) return answer;
  constexpr int kBadGateway = 502;
  return Answer::failure(answer.ok() ? kBadGateway : answer.status, "not_a_relay",
                         fmt::format("{} answered {}, but not as a relay does", url, answer.status));
}

struct Url {
  bool secure = false;
  std::string host;
  int port = 0;
  std::string path;
};

/// httplib's own reading of a URL takes what it does not know for a host name, IPv6 with a letter included.
Url parse_url(const std::string& url) {
  static const std::regex kUrl(R"(http(s?)://(?:([A-Za-z0-9._-]+)|\[([0-9A-Fa-f:]+)\])(?::([0-9]{1,5}))?)"
                               R"(((?:/[A-Za-z0-9._~%:+=,-]+)*))");
  const auto invalid = [&] {
    return std::invalid_argument(
        fmt::format("\"{}\" is not a URL such as http://127.0.0.1:7080", without_secrets(url)));
  };
  std::smatch parts;
  if (url.size() > kUrlBytesMax || !std::regex_match(url, parts, kUrl)) throw invalid();
  const bool secure = parts.length(1) != 0;
  const std::string host = parts.str(2) + parts.str(3);
  const int usual_port = secure ? 443 : 80;
  const int port = parts[4].matched ? std::stoi(parts.str(4)) : usual_port;
  if (port > UINT16_MAX) throw invalid();
  if (parts.str(5).ends_with("/v1")) throw std::invalid_argument("give the API's URL without /v1");
  return {secure, host, port, parts.str(5)};
}

}  // namespace

Answer Answer::failure(int status, std::string_view code, const std::string& message) {
  return {status, {{"error", {{"code", code}, {"message", message}}}}};
}

std::string Answer::code() const {
  return ok() ? "" : body["error"]["code"].get<std::string>();
}

std::string Answer::message() const {
  return ok() ? "" : body["error"]["message"].get<std::string>();
}

Client::Client(const Settings& settings)
    : url_(settings.url.substr(0, settings.url.find_last_not_of('/') + 1)) {
  const Url url = parse_url(url_);
  prefix_ = url.path;
  url_.replace(url_.size() - prefix_.size(), prefix_.size(), without_secrets(prefix_));
  http_ = url.secure ? std::make_unique<TlsClient>(url.host, url.port)
                     : std::make_unique<httplib::ClientImpl>(url.host, url.port);
  if (!std::ranges::all_of(settings.token, [](char c) { return c > ' ' && c <= '~'; })) {
    throw std::invalid_argument(
        "the token holds a space, a line break or another character that no token has");
  }
  // httplib writes without MSG_NOSIGNAL, and relays die.
  static_cast<void>(std::signal(SIGPIPE, SIG_IGN));
  http_->set_bearer_token_auth(settings.token);
  http_->set_keep_alive(true);
  http_->set_tcp_nodelay(true);
  http_->set_connection_timeout(settings.timeout);
  http_->set_read_timeout(settings.timeout);
  http_->set_write_timeout(settings.timeout);
  if (!settings.ca_file.empty()) http_->set_ca_cert_path(settings.ca_file.string());
}

Client::Client(Client&& other) noexcept = default;
Client& Client::operator=(Client&& other) noexcept = default;
Client::~Client() = default;

Answer Client::look_up(const MatchId& match) {
  return get("/v1/matches/" + to_string(match));
}

Answer Client::end(const MatchId& match) {
  return post("/v1/matches/" + to_string(match) + "/end");
}

Answer Client::endings(const std::string& cursor) {
  return get(httplib::append_query_params("/v1/endings", {{"cursor", cursor}}));
}

Answer Client::result(const MatchId& match) {
  return get("/v1/matches/" + to_string(match) + "/result");
}

Answer Client::get(const std::string& path) {
  return to_answer(http_->Get(prefix_ + path), url_);
}

Answer Client::download(const std::string& path, std::ostream& out) {
  constexpr std::size_t kErrorBytesMax = 4096;
  bool success = false;
  std::string error;
  httplib::Result result = http_->Get(
      prefix_ + path,
      [&](const httplib::Response& head) {
        success = head.status == 200;
        return true;
      },
      [&](const char* bytes, std::size_t size) {
        if (success) return out.write(bytes, static_cast<std::streamsize>(size)).good();
        return error.append(bytes, size).size() <= kErrorBytesMax;
      });
  if (success && !result)
    return Answer::failure(0, "unreachable", fmt::format("{}: the download broke off", url_));
  if (result) result->body = success ? "{}" : error;
  return to_answer(result, url_);
}

Answer Client::post(const std::string& path, const std::string& body) {
  return to_answer(http_->Post(prefix_ + path, body, "application/json"), url_);
}

}  // namespace tw::api
