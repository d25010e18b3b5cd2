// Downloads over HTTP on loopback, with the test in the relay's place.
#include <gmock/gmock.h>

#include <atomic>
#include <future>
#include <latch>

#include "api/client.h"
#include "api/daemon.h"
#include "api/server.h"
#include "tests/api/fixtures.h"
#include "tests/recording/studio.h"

namespace tw::api {
namespace {

using testing::HasSubstr;

/// Takes the first bytes, then no more until it is let go.
class Stalling : public std::streambuf {
 public:
  Stalling(std::latch& stalled, std::latch& released) : stalled_(stalled), released_(released) {}

 private:
  std::streamsize xsputn(const char* /*bytes*/, std::streamsize count) override {
    if (!std::exchange(begun_, true)) stalled_.count_down();
    released_.wait();
    return count;
  }

  std::latch& stalled_;
  std::latch& released_;
  bool begun_ = false;
};

/// The recording has no end.
class Streams : public testing::Test {
 protected:
  static constexpr std::size_t kSectionsBytes = 256 * 1024;

  Reply answer(const Request& request) {
    const recording::Cursor cursor{recording::recorded_id(1), 1, 2};
    if (std::holds_alternative<request::ReadResult>(request)) return reply::Saved{{.match = cursor.match}};
    if (std::holds_alternative<recording::Locate>(request)) return recording::Located{cursor};
    ++reads;
    return recording::Sections{Bytes(kSectionsBytes), cursor};
  }

  [[nodiscard]] Client client() const { return Client({.url = url, .token = kReader, .timeout = 60s}); }

  const std::string path = "/v1/matches/" + to_string(recording::recorded_id(1)) + "/recording";
  std::atomic<std::size_t> reads = 0;
  std::optional<Server> server{std::in_place, Address::from_v4({127, 0, 0, 1}, 0),
                               std::make_shared<const Context>(test_context()),
                               [this](const Request& request, const auto& done) { done(answer(request)); }};
  const std::string url = "http://127.0.0.1:" + std::to_string(server->port());
};

TEST_F(Streams, ReadersThatStallHoldBoundedWorkAndDoNotHoldUpAStop) {
  std::latch stalled(kStreamsMax);
  std::latch released(1);
  std::vector<std::future<Answer>> readers;
  for (std::size_t reader = 0; reader < kStreamsMax; ++reader) {
    readers.push_back(std::async(std::launch::async, [&, own = client()]() mutable {
      Stalling sink(stalled, released);
      std::ostream out(&sink);
      return own.download(path, out);
    }));
  }
  stalled.wait();
  EXPECT_THAT(client().get(path).message(), HasSubstr("too many downloads"));
  EXPECT_TRUE(client().get("/healthz").ok());
  server.reset();
  // No further than the kernel's socket buffers reach.
  EXPECT_LT(reads * kSectionsBytes / kStreamsMax, 64U << 20);

  released.count_down();
  for (std::future<Answer>& reader : readers) EXPECT_THAT(reader.get().message(), HasSubstr("broke off"));
}

TEST_F(Streams, AReaderThatGoesAwayGivesUpItsPlace) {
  std::ostream refusing(nullptr);
  for (std::size_t reader = 0; reader < 2 * kStreamsMax; ++reader)
    ASSERT_THAT(client().download(path, refusing).message(), HasSubstr("broke off")) << reader;
}

}  // namespace
}  // namespace tw::api
