#include "api/server.h"

#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <unistd.h>

#include <mutex>
#include <thread>

#include "api/daemon.h"
#include "api/heap.h"
#include "api/routes.h"
#include "net/clock.h"
#include "net/descriptor.h"

namespace tw::api {
namespace {

constexpr Duration kFarewell = 200ms;
constexpr int kTlsThreadsMax = 8;
/// So that a burst of handshakes takes only the time that ticks and the control plane leave.
constexpr int kTlsNiceness = 5;

/// One thread carries any burst but for its handshakes, which cost ten times as much as the requests.
unsigned threads_for(const Context& context) {
  cpu_set_t cores;
  if (!context.certificate || sched_getaffinity(0, sizeof cores, &cores) != 0) return 1;
  return static_cast<unsigned>(std::min(CPU_COUNT(&cores), kTlsThreadsMax));
}

constexpr const char* kStopping = "the relay is stopping; ask another";

/// All that other threads hand to the server's. It holds at most one reply for each connection.
class Inbox {
 public:
  struct Contents {
    std::vector<std::pair<Daemon::RequestKey, Reply>> replies;
    std::shared_ptr<const Context> context;
    bool stop = false;
  };

  void put(auto change) {
    const std::scoped_lock lock(mutex_);
    change(contents_);
    if (!std::exchange(rung_, true)) eventfd_write(bell_.get(), 1);
  }

  Contents take() {
    const std::scoped_lock lock(mutex_);
    eventfd_t rings = 0;
    if (std::exchange(rung_, false)) eventfd_read(bell_.get(), &rings);
    return std::exchange(contents_, {});
  }

  /// Readable while there is something to take.
  [[nodiscard]] int descriptor() const { return bell_.get(); }

 private:
  net::Descriptor bell_{net::checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")};
  std::mutex mutex_;
  Contents contents_;
  bool rung_ = false;
};

}  // namespace

class Server::Thread final : Daemon::Handler {
 public:
  Thread(const net::Descriptor& listener, const Daemon::Sharers& sharers,
         std::shared_ptr<const Context> context, Ask ask)
      : context_(std::move(context)),
        ask_(std::move(ask)),
        daemon_(listener, sharers, context_->certificate, *this),
        thread_([this] { serve(); }) {}

  ~Thread() override { stop(); }

  void stop() {
    inbox_->put([](Inbox::Contents& contents) { contents.stop = true; });
  }

  void use(std::shared_ptr<const Context> context) {
    inbox_->put([&](Inbox::Contents& contents) { contents.context = std::move(context); });
  }

 private:
  void serve() {
    pthread_setname_np(pthread_self(), "tw-api");
    if (context_->certificate)
      setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, gettid()) + kTlsNiceness);
    for (ReturningHeap heap; !stopping_; heap.give_back(net::now())) turn(daemon_.patience());
    for (const auto& [key, render] : std::exchange(waiting_, {}))
      daemon_.respond(key, render(reply::Unavailable{kStopping, 1s, true}, *context_));
    const Instant deadline = net::now() + kFarewell;
    do {
      turn(1ms);
    } while (daemon_.busy() && net::now() < deadline);
  }

  void turn(Duration patience) {
    std::array<pollfd, 2> watched{{{daemon_.descriptor(), POLLIN}, {inbox_->descriptor(), POLLIN}}};
    poll(watched.data(), watched.size(), static_cast<int>(to_ms(patience)));
    Inbox::Contents mail = inbox_->take();
    stopping_ = stopping_ || mail.stop;
    if (mail.context) {
      context_ = std::move(mail.context);
      daemon_.use(context_->certificate);
    }
    for (const auto& [key, reply] : mail.replies) {
      if (!probes_asked_.empty() && key == probes_asked_.front()) {
        for (const Daemon::RequestKey probe : std::exchange(probes_asked_, {})) deliver(probe, reply);
      } else {
        deliver(key, reply);
      }
    }
    daemon_.run();
    if (probes_asked_.empty() && !probes_next_.empty()) {
      probes_asked_.swap(probes_next_);
      ask(probes_asked_.front(), request::Status{});
    }
  }

  void deliver(Daemon::RequestKey key, const Reply& reply) {
    const auto waiter = waiting_.extract(key);
    if (waiter && !daemon_.refuse_if_full(key)) respond(key, waiter.mapped()(reply, *context_));
  }

  Screening screen(const HttpRequest& head) override {
    return {api::screen(head, *context_), context_->keyring.scope_of(head.authorization).has_value()};
  }

  std::optional<HttpResponse> handle(Daemon::RequestKey key, const HttpRequest& request) override {
    if (stopping_) return stopped();
    auto outcome = route(request, *context_, random_());
    if (auto* response = std::get_if<HttpResponse>(&outcome)) return std::move(*response);
    auto& question = std::get<Question>(outcome);
    if (std::holds_alternative<request::Status>(question.request) &&
        !context_->keyring.scope_of(request.authorization)) {
      waiting_.emplace(key, std::move(question.render));
      probes_next_.push_back(key);
    } else {
      go_on(key, std::move(question));
    }
    return std::nullopt;
  }

  void respond(Daemon::RequestKey key, HttpResponse response) {
    if (response.status != HttpResponse::kUndecided) return daemon_.respond(key, std::move(response));
    if (!go_on(key, std::move(*response.sequel))) daemon_.respond(key, stopped());
  }

  bool go_on(Daemon::RequestKey key, Question&& question) override {
    if (stopping_) return false;
    waiting_.emplace(key, std::move(question.render));
    ask(key, std::move(question.request));
    return true;
  }

  void ask(Daemon::RequestKey key, Request request) {
    ask_(std::move(request), [inbox = inbox_, key](Reply reply) {
      inbox->put([&](Inbox::Contents& contents) { contents.replies.emplace_back(key, std::move(reply)); });
    });
  }

  static HttpResponse stopped() { return error_response(kUnavailable, kStopping); }

  std::shared_ptr<Inbox> inbox_ = std::make_shared<Inbox>();
  std::shared_ptr<const Context> context_;
  Ask ask_;
  Random random_{fresh_secret()};
  std::unordered_map<Daemon::RequestKey, Render> waiting_;
  /// Checks of readiness need no token. They share one question at a time, so that they cannot crowd out the
  /// calls that have one. Those that come while it is open share the next, so that no answer is stale.
  std::vector<Daemon::RequestKey> probes_asked_;
  std::vector<Daemon::RequestKey> probes_next_;
  bool stopping_ = false;
  Daemon daemon_;
  std::jthread thread_;  ///< Last, so that it is joined before the rest goes.
};

Server::Server(const Address& address, const std::shared_ptr<const Context>& context, const Ask& ask) {
  const net::Descriptor listener = listen_on(address);
  port_ = port_of(listener);
  const Daemon::Sharers sharers{threads_for(*context)};
  while (threads_.size() < sharers.count)
    threads_.push_back(std::make_unique<Thread>(listener, sharers, context, ask));
}

/// They all stop at once, and only then is each waited for.
Server::~Server() {
  for (const auto& thread : threads_) thread->stop();
}

void Server::use(const std::shared_ptr<const Context>& context) {
  for (const auto& thread : threads_) thread->use(context);
}

}  // namespace tw::api
