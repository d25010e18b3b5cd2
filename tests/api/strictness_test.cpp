// The edges of HTTP and TLS, over loopback: what the server must refuse or answer, and whom the client
// trusts.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "api/client.h"
#include "api/server.h"
#include "api/tls_client.h"
#include "net/descriptor.h"
#include "net/socket_address.h"
#include "recording/terms.h"
#include "tests/api/fixtures.h"
#include "tests/base/scratch.h"

namespace tw::api {
namespace {

using testing::Not;
using testing::StartsWith;

/// Its relay holds one recording, of two parts.
class Strictness : public testing::Test {
 protected:
  Strictness() { start(test_context()); }

  void start(const Context& context) {
    server.emplace(Address::from_v4({127, 0, 0, 1}, 0), std::make_shared<Context>(context),
                   [this](const Request& request, const auto& done) { done(answer(request)); });
  }

  [[nodiscard]] Reply answer(const Request& request) const {
    if (std::holds_alternative<request::Status>(request)) return reply::Status{.ready = true};
    if (std::holds_alternative<request::End>(request)) return reply::Ending{};
    if (std::holds_alternative<request::Order>(request)) return reply::Applied{};
    if (std::holds_alternative<request::Endings>(request)) return reply::Endings{};
    if (std::holds_alternative<request::ReadResult>(request)) return reply::Saved{{.match = match}};
    if (std::holds_alternative<recording::Locate>(request)) return recording::Located{{match, 0, 2}};
    const recording::Position next = std::get<recording::Read>(request).cursor.next;
    if (next > 0 && loses_second_part) return recording::Missing{};
    return recording::Sections{Bytes(100, 'x'), {match, next + 1, 2}};
  }

  static std::string head(std::string_view line, std::string_view headers = "Connection: close\r\n") {
    return fmt::format("{}\r\nHost: relay\r\nAuthorization: Bearer {}\r\n{}\r\n", line, kOperator, headers);
  }

  struct Heard {
    std::string text;
    bool was_reset = false;
  };
  /// All that the server says until it closes.
  [[nodiscard]] Heard exchange(std::string_view request) const {
    const net::Descriptor link(net::checked(socket(AF_INET, SOCK_STREAM, 0), "socket"));
    const auto to = net::SocketAddress::of(Address::from_v4({127, 0, 0, 1}, server->port()));
    net::checked(connect(link.get(), &to.any, to.size()), "connect");
    send(link.get(), request.data(), request.size(), MSG_NOSIGNAL);
    Heard heard;
    for (std::array<char, 4096> part{};;) {
      const ssize_t size = recv(link.get(), part.data(), part.size(), 0);
      heard.was_reset = size < 0;
      if (size <= 0) return heard;
      heard.text.append(part.data(), size);
    }
  }

  [[nodiscard]] Client client(std::string_view origin = "http://127.0.0.1",
                              const std::filesystem::path& ca_file = {}) const {
    return Client(
        {.url = fmt::format("{}:{}", origin, server->port()), .token = kOperator, .ca_file = ca_file});
  }

  /// Starts a server with such a certificate, which signs itself, and returns its file.
  std::filesystem::path serve_as(std::string_view common_name, std::string_view other_name) {
    const TlsFiles files{scratch.path / "relay.pem", scratch.path / "relay.key"};
    const std::string command = fmt::format(
        "openssl req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -subj '/CN={}' {}{} "
        "-out '{}' -keyout '{}' 2>/dev/null",
        common_name, other_name.empty() ? "" : "-addext subjectAltName=", other_name,
        files.certificate.string(), files.key.string());
    EXPECT_EQ(std::system(command.c_str()), 0);  // NOLINT(cert-env33-c,concurrency-mt-unsafe)
    Context context = test_context();
    context.certificate = std::make_shared<Certificate>(files);
    start(context);
    return files.certificate;
  }

  /// Whether a client talks to a server with such a certificate, from a signer that it trusts.
  bool accepts(std::string_view common_name, std::string_view other_name,
               std::string_view origin = "https://127.0.0.1") {
    return client(origin, serve_as(common_name, other_name)).status().ok();
  }

  const MatchId match = recording::marked(parse_match_id(kMatch).value(), true);
  const std::string path = "/v1/matches/" + to_string(match);
  std::atomic<bool> loses_second_part = false;
  const ScratchFolder scratch;
  std::optional<Server> server;
};

TEST_F(Strictness, TheClientRefusesACertificateForAnotherName) {
  ASSERT_TRUE(accepts("relay", "IP:127.0.0.1"));
  ASSERT_FALSE(accepts("relay", "IP:127.0.0.2"));
  const bool overruled_common_name = accepts("127.0.0.1", "DNS:elsewhere.test");
  const bool wildcard_address = accepts("*.0.0.1", "");
  const bool longer_address = accepts("relay", "IP:7f00:1::5");
  EXPECT_FALSE(overruled_common_name);
  EXPECT_FALSE(wildcard_address);
  EXPECT_FALSE(longer_address);
}

TEST_F(Strictness, TheCommonNameCountsOnlyWhereThereIsNoOther) {
  EXPECT_TRUE(accepts("127.0.0.1", ""));
  EXPECT_TRUE(accepts("localhost", "", "https://localhost"));
  EXPECT_TRUE(accepts("relay", "DNS:localhost", "https://localhost"));
  EXPECT_FALSE(accepts("localhost", "DNS:elsewhere.test", "https://localhost"));
  EXPECT_FALSE(accepts("localhost", "IP:192.0.2.1", "https://localhost"));
}

TEST_F(Strictness, ANameMayEndInADot) {
  const std::filesystem::path signer = serve_as("relay", "DNS:relay.test");
  const auto reaches = [&](const std::string& name) {
    TlsClient client(name, server->port());
    client.set_hostname_addr_map({{name, "127.0.0.1"}});  // So that no resolver is asked.
    client.set_ca_cert_path(signer.string());
    return static_cast<bool>(client.Get("/healthz"));
  };
  EXPECT_TRUE(reaches("relay.test"));
  EXPECT_TRUE(reaches("relay.test."));
  EXPECT_FALSE(reaches("elsewhere.test."));
}

TEST_F(Strictness, TheClientReachesAnIpv6AddressThatHasALetter) {
  if (net::Descriptor(socket(AF_INET6, SOCK_STREAM, 0)).get() < 0) GTEST_SKIP() << "there is no IPv6 here";
  ASSERT_TRUE(client().status().ok());
  const Answer status = client("http://[::ffff:7f00:1]").status();  // That is 127.0.0.1.
  EXPECT_EQ(status.message(), "");
}

TEST_F(Strictness, HeadOnARecordingLeavesTheNextReplyAlone) {
  const std::string text =
      exchange(head("HEAD " + path + "/recording HTTP/1.1", "") + head("GET /readyz HTTP/1.1")).text;
  ASSERT_THAT(text, StartsWith("HTTP/1.1 200"));
  const std::string rest = text.substr(text.find("\r\n\r\n") + 4);
  EXPECT_THAT(rest, testing::AnyOf("", StartsWith("HTTP/1.1 200")));
}

TEST_F(Strictness, AHeadMayHaveTwelveKilobytesOfCookies) {
  const auto status_with = [&](const std::string& name) {
    const std::string headers = name + ": a=" + std::string(12'000, 'b') + "\r\nConnection: close\r\n";
    return exchange(head("GET /readyz HTTP/1.1", headers)).text.substr(0, 12);
  };
  ASSERT_EQ(status_with("Biscuit"), "HTTP/1.1 200");
  const std::string status = status_with("Cookie");
  EXPECT_EQ(status, "HTTP/1.1 200");
}

TEST_F(Strictness, ABrokenDownloadDoesNotEndCleanlyOverHttp10) {
  loses_second_part = true;
  const std::string chunked = exchange(head("GET " + path + "/recording HTTP/1.1")).text;
  ASSERT_THAT(chunked, Not(testing::EndsWith("\r\n0\r\n\r\n")));
  const Heard heard = exchange(head("GET " + path + "/recording HTTP/1.0"));
  const bool looks_whole =
      !heard.was_reset && heard.text.find(" 200 ") == std::string_view("HTTP/1.x").size();
  EXPECT_FALSE(looks_whole);
}

TEST_F(Strictness, InvalidRequestsAreRefused) {
  const auto command = [&](const std::string& base64) {
    return client()
        .post(path + "/command", to_text({{"order_id", "one"}, {"command_base64", base64}}))
        .status;
  };
  ASSERT_EQ(command("aGVsbG8h"), 200);
  ASSERT_EQ(client().get("/v1/endings?limit=1").status, 200);
  ASSERT_EQ(client().post(path + "/end", "{}").status, 202);
  const int bad_base64 = command("aGVs\xc3\xa9\xc3\xa9");
  const std::string repeated_key = exchange(head("GET /v1/endings?limit=1&limit=2 HTTP/1.1")).text;
  const int unknown_key = client().post(path + "/end", R"({"dry_run": true})").status;
  EXPECT_EQ(bad_base64, 400);
  EXPECT_THAT(repeated_key, StartsWith("HTTP/1.1 400"));
  EXPECT_EQ(unknown_key, 400);
}

TEST_F(Strictness, TextInAPathOrQueryNeverMakesAnotherCall) {
  const auto status_of = [&](const std::string& line) {
    return exchange(head(line + " HTTP/1.1")).text.substr(std::string_view("HTTP/1.1 ").size(), 3);
  };
  ASSERT_EQ(status_of("POST " + path + "/%65nd"), "202");
  ASSERT_EQ(status_of("GET /v1/endings?limit=%31"), "200");
  EXPECT_EQ(status_of("POST " + path + "%2Fend%00/spectator-tickets"), "400");
  EXPECT_EQ(status_of("POST " + path + "/end%00/spectator-tickets"), "404");
  EXPECT_EQ(status_of("POST " + path + "/end" + '\0' + "/spectator-tickets"), "400");
  EXPECT_EQ(status_of("GET " + path + "%2fresult"), "400");
  EXPECT_EQ(status_of("GET /v1/endings?limit=1%00x"), "400");
  EXPECT_EQ(status_of("GET /v1/endings?cursor=%00abc"), "400");
  EXPECT_EQ(status_of("GET /v1/endings?limit%00x=1"), "400");
}

}  // namespace
}  // namespace tw::api
