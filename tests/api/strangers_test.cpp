// What clients that have no token, or that bend HTTP, can do to the server.
#include <gmock/gmock.h>
#include <poll.h>

#include <thread>

#include "api/daemon.h"
#include "tests/api/served.h"
#include "tests/base/known_bug.h"

namespace tw::api {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;
using Strangers = ServerTest;

const std::string kHealth = "GET /healthz HTTP/1.1\r\nHost: relay\r\n";

std::string status_request() {
  return fmt::format("GET /v1/status HTTP/1.1\r\nHost: relay\r\nAuthorization: Bearer {}\r\n\r\n", kOperator);
}

TEST_F(Strangers, ThatKeepTalkingMakeWayBeforeAnIdleBackend) {
  start_with_few_places();
  const RawConnection backend(server_->port());
  backend.write("HEAD" + status_request().substr(3));
  ASSERT_THAT(backend.read_some(), StartsWith("HTTP/1.1 200"));
  std::vector<RawConnection> talkers;
  while (talkers.size() < kFewDescriptors) talkers.emplace_back(server_->port());
  const std::jthread talking([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(100ms)) {
      for (const RawConnection& talker : talkers) talker.write(kHealth + "\r\n");
    }
  });
  EXPECT_TRUE(client().status().ok());
  backend.write(status_request());
  EXPECT_THAT(backend.read_some(), StartsWith("HTTP/1.1 200"));
}

TEST_F(Strangers, F31CannotPassARequestOffAsPartOfAnother) {
  start();
  for (const std::string& false_end : {"\n:\r\n"s, "\r\n:\n"s, "\n\0\r\n"s, "\r\n\0\n"s}) {
    const std::string reply =
        exchange(fmt::format("{}Other: a{}GET /v1/status HTTP/1.0\r\n\r\n", kHealth, false_end));
    EXPECT_THAT(reply, StartsWith("HTTP/1.1 "));
    EXPECT_EQ(reply.find("HTTP/1.", 1), std::string::npos) << reply;
  }
}

TEST_F(ServerTest, F31ReadsNothingAfterARequestWhoseEndAProxyMayPutElsewhere) {
  start();
  const std::string fields = fmt::format("Host: relay\r\nAuthorization: Bearer {}\r\n", kOperator);
  const std::string chunked = "Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n";
  std::string bare = fields + "\r\n";
  std::erase(bare, '\r');
  for (const auto& [rest, goes_on] :
       {std::pair{"\r\n" + fields + "\r\n", true},
        {"\r\n" + fields + "Via: 1.1 proxy\r\n\r\n", true},
        {fmt::format("\r\n{}{}", fields, chunked), true},
        {fmt::format("\r\n{}X-Forwarded-For: 192.0.2.1\r\n{}", fields, chunked), false},
        {"\n" + bare, false}}) {
    const std::string reply = exchange("GET /healthz HTTP/1.1" + rest + head("GET /healthz"));
    EXPECT_THAT(reply, StartsWith("HTTP/1.1 200"));
    EXPECT_EQ(reply.find("HTTP/1.", 1) != std::string::npos, goes_on) << rest;
  }
}

TEST_F(Strangers, HaveOneQuestionBeforeTheRelayAtATime) {
  server_.emplace(loopback(0), std::make_shared<Context>(test_context()), [this](const Request&, Done done) {
    const std::scoped_lock lock(mutex_);
    questions_.push_back(std::move(done));
    asked_.notify_one();
  });
  std::vector<RawConnection> probes;
  while (probes.size() < 50) probes.emplace_back(server_->port()).write("GET /readyz HTTP/1.0\r\n\r\n");
  for (int turn = 0; turn < 20; ++turn) ASSERT_THAT(exchange(head("GET /healthz")), HasSubstr(" 200 "));
  const std::vector<Done> first = take_questions(1);
  ASSERT_EQ(first.size(), 1U);
  first[0](reply::Status{.ready = true});
  take_questions(1).at(0)(reply::Status{.ready = true});
  for (const RawConnection& probe : probes) EXPECT_THAT(probe.read(), HasSubstr(" 200 "));
}

TEST_F(Strangers, AreAnsweredWithoutTheirChunksBeingRead) {
  start();
  for (const char* const line : {"GET /healthz", "GET /readyz", "POST /v1/matches"}) {
    const std::string reply =
        exchange(line + " HTTP/1.1\r\nHost: relay\r\nTransfer-Encoding: chunked\r\n\r\n"s);
    ASSERT_THAT(reply, StartsWith(line[0] == 'G' ? "HTTP/1.1 200" : "HTTP/1.1 401")) << line;
  }
}

TEST_F(ServerTest, ClosesOnWhatTheLibraryCannotGetPast) {
  start();
  std::string query = "?a";
  while (query.size() < 8000) query += "&a";
  for (const std::string& request :
       {head("POST /v1/matches", "Transfer-Encoding: chunked\r\n") + "1;" + std::string(60'000, 'x'),
        head("GET /healthz" + query)}) {
    const auto began = std::chrono::steady_clock::now();
    exchange(request);
    EXPECT_LT(std::chrono::steady_clock::now() - began, 10s) << request.substr(0, 20);
  }
}

TEST_F(ServerTest, TakesAChunkWhoseSizeComesSlowly) {
  start();
  const RawConnection connection(server_->port());
  connection.write(head("POST /v1/ping-tickets", "Transfer-Encoding: chunked\r\n"));
  for (const char* const part : {"2", ";", "a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "\r\n"}) {
    std::this_thread::sleep_for(120ms);
    connection.write(part);
  }
  connection.write("{}\r\n0\r\n\r\n");
  ASSERT_FALSE(connection.is_closed());
  take_questions(1).at(0)(reply::PingTicket{});
  EXPECT_THAT(connection.read(), StartsWith("HTTP/1.1 201"));
}

TEST_F(ServerTest, TakesChunksThatComeSlowly) {
  start();
  const RawConnection connection(server_->port());
  connection.write(head("POST /v1/ping-tickets", "Transfer-Encoding: chunked\r\n") + "1\r\n{\r\n");
  std::this_thread::sleep_for(1500ms);
  connection.write("1\r\n}\r\n0\r\n\r\n");
  take_questions(1).at(0)(reply::PingTicket{});
  EXPECT_THAT(connection.read(), StartsWith("HTTP/1.1 201"));
}

TEST_F(ServerTest, RefusesAHeadThatHidesALength) {
  start();
  const std::string inner = kHealth + "Connection: close\r\n\r\n";
  for (const std::string& headers :
       {"Content-Length : 57\r\n"s, "Content-Length\t: 57\r\n"s, "Content-Length:\r\n 57\r\n"s,
        "Transfer-Encoding : chunked\r\n"s, "Transfer-Encoding:\r\n\tchunked\r\n"s,
        "Content-: 0\r\n Length\r\n"s, "Other: a\rContent-Length: 0\r\n"s, "Other: a\nContent-Length: 0\r\n"s,
        "Content-Length: 0\00057\r\n"s, "Other: a\r\n: b"s, "Other: a\r\n\0b"s}) {
    const std::string reply = exchange(fmt::format("{}{}\r\n{}", kHealth, headers, inner));
    EXPECT_THAT(reply, StartsWith("HTTP/1.1 400")) << headers;
    EXPECT_THAT(reply, Not(HasSubstr(" 200 "))) << headers;
  }
  EXPECT_THAT(exchange("GET /healthz HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n"),
              HasSubstr(" 400 "));
  EXPECT_THAT(exchange("GET /healthz HTTP/1.0\nHost: relay\n\n"), HasSubstr(" 200 "));
  EXPECT_THAT(exchange("\r\n" + head("GET /healthz", "Empty:\r\nBlanks: \t a b \t\r\nTight:a\r\n")),
              StartsWith("HTTP/1.1 200"));
}

TEST_F(ServerTest, RefusesAHeadThatHidesItsShapeWithANul) {
  start();
  const std::string reply = exchange(kHealth + "Other: a\0\nConnection: close\r\n\r\n"s);
  ASSERT_THAT(reply, StartsWith("HTTP/1.1 "));
  KNOWN_BUG("F31") EXPECT_THAT(reply, StartsWith("HTTP/1.1 400"));
}

TEST_F(ServerTest, HoldsAHeadToItsLimitWhateverItIsMadeOf) {
  start();
  for (std::size_t size = kHeadBytesMax - 400; size < kHeadBytesMax + 400; size += 20) {
    const std::string request = head("GET /healthz", "Cookie: a=" + std::string(size, 'b') + "\r\n");
    EXPECT_THAT(exchange(request),
                StartsWith(request.size() > kHeadBytesMax ? "HTTP/1.1 431" : "HTTP/1.1 200"));
  }
}

TEST_F(ServerTest, AnswersAClientThatHasClosedItsSendingHalf) {
  start();
  const RawConnection other(server_->port());  // The library treats a lone connection differently.
  const RawConnection connection(server_->port());
  connection.write(head("POST /v1/ping-tickets"));
  const std::vector<Done> questions = take_questions(1);
  connection.stop_writing();
  questions.at(0)(reply::PingTicket{});
  EXPECT_THAT(connection.read(), StartsWith("HTTP/1.1 201"));
}

TEST_F(ServerTest, QuotesNoTokenThatWasSentInTheWrongPlace) {
  start();
  const std::string token = "8d1f03b7a9c24e6f5b70d3e1c4a8962f";
  for (const Answer& answer :
       {client().get("/" + token), client().get("/v1/status?" + token), client().get("/v1/relays/" + token),
        client().post("/v1/matches", "\"" + token), client().post("/v1/matches", to_text({{token, 1}})),
        client().post("/v1/matches", to_text({{"game", token}}))}) {
    EXPECT_FALSE(answer.ok());
    EXPECT_THAT(answer.message(), Not(HasSubstr(token)));
  }
  EXPECT_THAT(
      [&] {
        Certificate({"/dev/null", "/" + token});
      },
      testing::ThrowsMessage<std::runtime_error>(Not(HasSubstr(token))));
  EXPECT_THAT([&] { Client({.url = "http://me:" + token + "@127.0.0.1"}); },
              testing::ThrowsMessage<std::invalid_argument>(Not(HasSubstr(token))));
}

/// It gives whoever asks a page of a mebibyte, which a connection cannot take unread.
class Generous : public Daemon::Handler {
  Screening screen(const HttpRequest& head) override { return {.has_token = !head.authorization.empty()}; }
  std::optional<HttpResponse> handle(Daemon::RequestKey /*key*/, const HttpRequest& request) override {
    return HttpResponse{.body = std::string(request.path == "/page" ? 1U << 20 : 1, ' ')};
  }
};

TEST(Daemon, PagesThatStrangersLeaveUnreadTakeNoRoomFromABackend) {
  Generous handler;
  const net::Descriptor listener = listen_on(loopback(0));
  Daemon daemon(listener, {16}, nullptr, handler);
  const auto settle = [&] {
    for (int turn = 0; turn < 100; ++turn) daemon.run();
  };
  std::vector<RawConnection> deaf;
  while (deaf.size() < 10) deaf.emplace_back(port_of(listener)).write("GET /page HTTP/1.0\r\n\r\n");
  settle();
  const RawConnection backend(port_of(listener));
  backend.write(head("POST /", "Content-Length: 2\r\n") + "{}");
  const RawConnection check(port_of(listener));
  check.write(kHealth + "\r\n");
  settle();
  EXPECT_THAT(backend.read_some(), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(check.read_some(), StartsWith("HTTP/1.1 200"));
  EXPECT_TRUE(std::ranges::any_of(
      deaf, [](const RawConnection& stranger) { return stranger.read_some().starts_with("HTTP/1.1 503"); }));
}

/// Fills one thread and then another with connections that send this.
void expect_none_closed_until_both_are_full(std::string_view request) {
  Generous handler;
  const net::Descriptor listener = listen_on(loopback(0));
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit for_sixteen_places_each{64, usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &for_sixteen_places_each);
  const Daemon::Sharers sharers{2};
  Daemon first(listener, sharers, nullptr, handler);
  Daemon second(listener, sharers, nullptr, handler);
  setrlimit(RLIMIT_NOFILE, &usual);
  std::vector<RawConnection> backends;
  const auto closed_after_filling = [&](Daemon& daemon) {
    for (int count = 0; count < 16; ++count) backends.emplace_back(port_of(listener)).write(request);
    for (int turn = 0; turn < 150; ++turn) {
      daemon.run();
      std::this_thread::sleep_for(10ms);
    }
    return backends.size() - *sharers.connections;
  };
  EXPECT_EQ(closed_after_filling(first), 0);
  EXPECT_GT(closed_after_filling(second), 0);
}

TEST(Daemon, F974ClosesNoBackendWhileAnotherThreadHasRoom) {
  expect_none_closed_until_both_are_full("GET / HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer a\r\n\r\n");
}

TEST(Daemon, F974NorOneThatHasYetToMakeItsFirstCall) {
  expect_none_closed_until_both_are_full("");
}

/// The backend is at host 1.
bool gets_past_silent_strangers_at(std::uint8_t host) {
  constexpr unsigned kSharers = 64;
  Generous handler;
  const net::Descriptor listener = listen_on(loopback(0));
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit for_eight_places{16 * kSharers, usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &for_eight_places);
  Daemon daemon(listener, {kSharers}, nullptr, handler);
  setrlimit(RLIMIT_NOFILE, &usual);
  if (host == 1) {
    const RawConnection earlier(port_of(listener));
    earlier.write(head("GET /"));
    for (int turn = 0; turn < 100; ++turn) daemon.run();
  }
  std::vector<RawConnection> silent;
  while (silent.size() < 200) silent.emplace_back(port_of(listener), host);
  const RawConnection backend(port_of(listener));
  while (silent.size() < 400) silent.emplace_back(port_of(listener), host);
  // A second for each eight would be 500 such waits.
  int waits = 0;
  for (; waits < 30 && !silent[390].is_closed(); daemon.run()) {
    pollfd news{daemon.descriptor(), POLLIN};
    const auto patience_ms = static_cast<int>(to_ms(daemon.patience()));
    waits += poll(&news, 1, patience_ms) == 0 && patience_ms > 0 ? 1 : 0;
  }
  const bool held_up = waits == 30;
  backend.write(head("GET /"));
  if (held_up) silent.clear();
  for (int turn = 0; turn < (held_up ? 2000 : 100); ++turn) daemon.run();
  EXPECT_TRUE(backend.read_some().starts_with("HTTP/1.1 200")) << "It may be delayed, but not refused";
  return !held_up;
}

TEST(Daemon, F28GetsThroughAQueueOfSilentStrangersWithNoWaitForEach) {
  EXPECT_TRUE(gets_past_silent_strangers_at(2));
  const bool at_its_own_address = gets_past_silent_strangers_at(1);
  KNOWN_BUG("F28") EXPECT_TRUE(at_its_own_address);
}

TEST_F(Strangers, F28ThatHaveHadTheirGraceMakeWayBeforeABackendsNewConnections) {
  start_with_few_places();
  std::vector<RawConnection> silent;
  const auto add_silent_up_to = [&](std::size_t count) {
    while (silent.size() < count)
      silent.emplace_back(server_->port(), static_cast<std::uint8_t>(2 + silent.size()));
  };
  add_silent_up_to(28);
  ASSERT_THAT(exchange(kHealth + "\r\n"), HasSubstr(" 200 "));
  std::this_thread::sleep_for(1200ms);
  const std::array backend{RawConnection(server_->port()), RawConnection(server_->port())};
  add_silent_up_to(40);
  ASSERT_EQ(silent[9].read(), "");
  for (const RawConnection& connection : backend) EXPECT_FALSE(connection.is_closed());
}

}  // namespace
}  // namespace tw::api
