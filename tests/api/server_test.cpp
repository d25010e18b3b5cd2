// The server and the client over loopback, with the test in the relay's place.
#include "api/server.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <httplib.h>
#include <poll.h>

#include "api/client.h"
#include "api/daemon.h"
#include "net/clock.h"
#include "tests/api/served.h"
#include "tests/base/scratch.h"

namespace tw::api {
namespace {

using testing::HasSubstr;
using testing::StartsWith;
using testing::ThrowsMessage;

TEST_F(ServerTest, WaitingRequestsHoldUpNobodyAndEachGetsItsOwnReply) {
  constexpr std::size_t kWaiting = 300;
  start();
  std::vector<RawConnection> connections;
  for (std::size_t i = 0; i < kWaiting; ++i) {
    const std::string body = fmt::format(R"({{"reference": "lobby-{}", {})", i, kLobby.substr(1));
    connections.emplace_back(server_->port())
        .write(head("POST /v1/matches", fmt::format("Content-Length: {}\r\n", body.size())) + body);
  }
  const std::vector<Done> questions = take_questions(kWaiting);
  EXPECT_TRUE(client().status().ok());
  for (const Done& done : questions) done(reply::Created{});
  for (std::size_t i = 0; i < kWaiting; ++i) {
    EXPECT_THAT(connections[i].read(), HasSubstr(fmt::format(R"("reference":"lobby-{}")", i)));
  }
}

TEST_F(ServerTest, RefusesLargeBodiesHoweverTheyAreSent) {
  start();
  Client backend = client();
  EXPECT_EQ(backend.post("/v1/matches", std::string(kBodyBytesMax, ' ')).code(), "invalid_request");
  EXPECT_EQ(backend.post("/v1/matches", std::string(kBodyBytesMax + 1, ' ')).code(), "too_large");
  EXPECT_EQ(client("wrong").post("/v1/matches", std::string(kBodyBytesMax + 1, ' ')).code(), "unauthorized");
  EXPECT_THAT(exchange(head("POST /v1/matches", "Content-Length: 99999999999\r\n")), HasSubstr("too_large"));
  const std::string chunk = fmt::format("{:x}\r\n{}\r\n", kBodyBytesMax, std::string(kBodyBytesMax, ' '));
  EXPECT_THAT(
      exchange(head("POST /v1/matches", "Transfer-Encoding: chunked\r\n") + chunk + chunk + "0\r\n\r\n"),
      HasSubstr("too_large"));
  EXPECT_TRUE(backend.status().ok());
}

TEST_F(ServerTest, TakesAPostWithNoLengthAsCurlSendsIt) {
  start();
  const RawConnection connection(server_->port());
  connection.write(head("POST /v1/drain"));
  take_questions(1).at(0)(reply::Status{});
  EXPECT_THAT(connection.read(), StartsWith("HTTP/1.1 202"));
}

TEST_F(ServerTest, OutlivesAClientThatLeavesBeforeItsReply) {
  start();
  RawConnection(server_->port()).write(head("POST /v1/ping-tickets"));
  take_questions(1).at(0)(reply::PingTicket{});
  EXPECT_TRUE(client().status().ok());
}

TEST_F(ServerTest, AnswersWhatIsOpenWhenItStopsAndFreesItsPort) {
  start();
  const std::uint16_t port = server_->port();
  EXPECT_THAT([&] { Server(loopback(port), std::make_shared<Context>(test_context()), {}); },
              ThrowsMessage<std::runtime_error>(HasSubstr(fmt::format("{}: Address already in use", port))));
  const RawConnection connection(port);
  connection.write(head("POST /v1/ping-tickets"));
  const std::vector<Done> questions = take_questions(1);
  server_.reset();
  EXPECT_THAT(connection.read(), HasSubstr("the relay is stopping"));
  questions.at(0)(reply::PingTicket{});
  start(test_context(), port);
  EXPECT_TRUE(client().status().ok());
}

TEST_F(ServerTest, SilentConnectionsCannotKeepABackendOut) {
  start_with_few_places();
  const RawConnection patient(server_->port());
  patient.write(head("POST /v1/drain"));
  const std::vector<Done> questions = take_questions(1);
  std::vector<RawConnection> silent;
  while (silent.size() < kFewDescriptors) silent.emplace_back(server_->port()).write("GET /heal");
  EXPECT_TRUE(client().status().ok());
  questions.at(0)(reply::Status{});
  EXPECT_THAT(patient.read(), StartsWith("HTTP/1.1 202"));
}

TEST_F(ServerTest, IdleConnectionsWithTokensCannotKeepAHealthCheckOut) {
  start_with_few_places();
  std::vector<RawConnection> idle;
  while (idle.size() < kFewDescriptors) {
    idle.emplace_back(server_->port())
        .write(fmt::format("GET /v1/status HTTP/1.1\r\nHost: relay\r\nAuthorization: Bearer {}\r\n\r\n",
                           kOperator));
  }
  EXPECT_THAT(exchange(head("GET /healthz")), StartsWith("HTTP/1.1 200"));
}

TEST_F(ServerTest, StalledBodiesAreBoundedAndMakeWayForABackend) {
  start();
  const std::string stalling =
      head("POST /v1/matches", fmt::format("Content-Length: {}\r\n", kBodyBytesMax)) +
      std::string(kBodyBytesMax - 1, ' ');
  std::vector<RawConnection> stalled;
  while (stalled.size() < kHeldBytesMax / kBodyBytesMax + 40)
    stalled.emplace_back(server_->port()).write(stalling);
  const auto is_closed = [](const RawConnection& connection) { return connection.is_closed(); };
  EXPECT_TRUE(eventually([&] { return std::ranges::any_of(stalled, is_closed); }));
  EXPECT_TRUE(eventually([&] { return client().post("/v1/matches", "{}").code() == "invalid_request"; }));
}

TEST_F(ServerTest, UnreadResponsesAreBoundedAndTheRestAreRefused) {
  start();
  std::vector<RawConnection> deaf;
  while (deaf.size() < 150) deaf.emplace_back(server_->port()).write(head("GET /v1/activity"));
  const reply::Feed page{.entries = std::vector<report::Activity>(10'000)};
  for (const Done& done : take_questions(deaf.size())) done(page);
  const auto refused = std::ranges::count_if(
      deaf, [](const RawConnection& connection) { return connection.read().starts_with("HTTP/1.1 503"); });
  EXPECT_GT(refused, 0);
  EXPECT_LT(refused, std::ssize(deaf));
  EXPECT_THAT(exchange("GET /healthz HTTP/1.0\r\n\r\n"), HasSubstr(" 200 "));
}

TEST_F(ServerTest, RefusesAHeadThatAProxyMightReadDifferently) {
  start();
  for (const char* const headers :
       {"Content-Length: 2\r\nContent-Length: 3\r\n", "Content-Length: 2\r\nTransfer-Encoding: chunked\r\n",
        "Transfer-Encoding: gzip\r\n", "Host: other\r\n"}) {
    EXPECT_THAT(exchange(head("GET /healthz", headers) + "0\r\n\r\n"), StartsWith("HTTP/1.1 400")) << headers;
  }
  EXPECT_THAT(exchange("GET /healthz HTTP/1.1\r\n\r\n"), HasSubstr("Host header"));
}

TEST_F(ServerTest, TakesAWholeUrlAsItsTarget) {
  start();
  EXPECT_THAT(exchange(head("GET http://relay:7080/healthz")), StartsWith("HTTP/1.1 200"));
}

TEST_F(ServerTest, ARevokedTokenStopsWorkingOnAnOpenConnection) {
  start();
  Client reader = client(kReader);
  ASSERT_TRUE(reader.status().ok());
  MeshFile file = test_mesh_file();
  file.tokens[1].token = "next-token";
  server_->use(std::make_shared<Context>(test_context(file)));
  ASSERT_TRUE(eventually([&] { return client("next-token").status().ok(); }));
  EXPECT_EQ(reader.status().code(), "unauthorized");
}

class TlsTest : public ServerTest {
 protected:
  [[nodiscard]] TlsFiles self_signed(const std::string& name,
                                     const char* kind = "ec -pkeyopt ec_paramgen_curve:prime256v1") const {
    TlsFiles files{folder_.path / (name + ".pem"), folder_.path / (name + ".key")};
    const std::string command = fmt::format(
        "openssl req -x509 -nodes -newkey {} -subj /CN={} "
        "-addext subjectAltName=IP:127.0.0.1 -out '{}' -keyout '{}' 2>/dev/null",
        kind, name, files.certificate.string(), files.key.string());
    EXPECT_EQ(std::system(command.c_str()), 0);  // NOLINT(cert-env33-c,concurrency-mt-unsafe)
    return files;
  }

  static Context context_with(const TlsFiles& files) {
    Context context = test_context();
    context.certificate = std::make_shared<Certificate>(files);
    return context;
  }

  Client trusting(const TlsFiles& files) {
    return Client({.url = fmt::format("https://127.0.0.1:{}", server_->port()),
                   .token = kOperator,
                   .ca_file = files.certificate});
  }

  ScratchFolder folder_;
};

TEST_F(TlsTest, RenewsItsCertificateWithoutClosingAConnection) {
  const TlsFiles first = self_signed("first");
  const TlsFiles second = self_signed("second");
  start(context_with(first));
  Client connected = trusting(first);
  EXPECT_TRUE(connected.status().ok());
  EXPECT_THAT(trusting(second).status().message(), HasSubstr("not trusted"));
  EXPECT_FALSE(client().status().ok()) << "it served plain HTTP";

  server_->use(std::make_shared<Context>(context_with(second)));
  EXPECT_TRUE(eventually([&] { return trusting(second).status().ok(); }));
  EXPECT_TRUE(connected.status().ok());
}

TEST_F(TlsTest, NamesABadCertificate) {
  const TlsFiles first = self_signed("first");
  const TlsFiles mixed{first.certificate, self_signed("second").key};
  const TlsFiles keyless{first.certificate, folder_.path / "absent.key"};
  EXPECT_THAT([&] { Certificate{mixed}; }, ThrowsMessage<std::runtime_error>(HasSubstr("do not match")));
  EXPECT_THAT([&] { Certificate{keyless}; },
              ThrowsMessage<std::runtime_error>(HasSubstr("absent.key: No such file")));
}

TEST_F(TlsTest, RefusesAnotherCertificatesKeyOfEveryKind) {
  for (const char* const kind : {"ed25519", "ed448", "rsa:2048", "rsa-pss"}) {
    const TlsFiles own = self_signed("own", kind);
    const TlsFiles mixed{own.certificate, self_signed("other", kind).key};
    EXPECT_NO_THROW(Certificate{own}) << kind;
    EXPECT_THAT([&] { Certificate{mixed}; }, ThrowsMessage<std::runtime_error>(HasSubstr("do not match")))
        << kind;
  }
}

class Unasked : public Daemon::Handler {
  Screening screen(const HttpRequest& /*head*/) override { return {}; }
  std::optional<HttpResponse> handle(Daemon::RequestKey /*key*/, const HttpRequest& /*request*/) override {
    return HttpResponse{};
  }
};

TEST_F(TlsTest, SleepsWhileAHandshakeIsStalled) {
  Unasked handler;
  const net::Descriptor listener = listen_on(loopback(0));
  Daemon daemon(listener, {}, std::make_shared<Certificate>(self_signed("relay")), handler);
  ASSERT_GE(to_ms(daemon.patience()), 100);
  const RawConnection stranger(port_of(listener));
  stranger.write("\x16\x03\x01");  // The start of a record's header.
  pollfd news{daemon.descriptor(), POLLIN};
  ASSERT_EQ(poll(&news, 1, 30'000), 1);
  for (int turn = 0; turn < 100; ++turn) daemon.run();
  ASSERT_FALSE(stranger.is_closed());
  // Every turn tries every such handshake again, so what they cost is set by how soon the next turn comes.
  const std::int64_t sleep_ms = to_ms(daemon.patience());
  EXPECT_GE(sleep_ms, 100);
}

TEST_F(TlsTest, TakesABodyOfManySmallChunksInTime) {
  start(context_with(self_signed("relay")));
  httplib::SSLClient backend("127.0.0.1", server_->port());
  backend.enable_server_certificate_verification(false);
  backend.set_bearer_token_auth(kOperator);
  backend.set_read_timeout(60s);
  const auto blanks = [](std::size_t offset, httplib::DataSink& sink) {
    // The first sweep must find the body unfinished.
    if (offset == 1) std::this_thread::sleep_for(1200ms);
    sink.write(" ", 1);
    if (offset == 10'000) sink.done();
    return true;
  };
  const Instant began = net::now();
  const httplib::Result result = backend.Post("/v1/matches", blanks, "application/json");
  ASSERT_TRUE(result);
  EXPECT_EQ(result->status, 400);
  EXPECT_LT(to_ms(net::now() - began), 10'000);
}

TEST(Client, TakesEveryNameThatAMeshFileMayHave) {
  EXPECT_NO_THROW(Client({.url = "http://relay_a-1.mesh.:7080"}));
}

TEST_F(ServerTest, PassesHaproxysDefaultCheck) {
  start();
  EXPECT_THAT(exchange("OPTIONS /readyz HTTP/1.0\r\n\r\n"), StartsWith("HTTP/1.1 200"));
}

TEST_F(ServerTest, IsAskedUnderThePathOfTheClientsUrl) {
  start();
  Client proxied({.url = fmt::format("http://127.0.0.1:{}/eu/mesh/", server_->port()), .token = kOperator});
  std::ostringstream file;
  EXPECT_THAT(proxied.status().message(), HasSubstr("/eu/mesh/v1/status"));
  EXPECT_THAT(proxied.drain().message(), HasSubstr("/eu/mesh/v1/drain"));
  EXPECT_THAT(proxied.download("/metrics", file).message(), HasSubstr("/eu/mesh/metrics"));
}

TEST(Client, RefusesWhatHttpCannotCarry) {
  EXPECT_THROW(Client({.url = "127.0.0.1:7080"}), std::invalid_argument);
  EXPECT_THROW(Client({.url = "http://127.0.0.1:7080/v1"}), std::invalid_argument);
  EXPECT_THROW(Client({.url = "http://127.0.0.1:7080", .token = "a\r\nX-Other: b"}), std::invalid_argument);
}

}  // namespace
}  // namespace tw::api
