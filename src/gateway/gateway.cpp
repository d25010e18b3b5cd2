#include "gateway/gateway.h"

#include <poll.h>
#include <sys/resource.h>

#include <mutex>
#include <thread>

#include "gateway/quic_listener.h"
#include "gateway/websocket_listener.h"
#include "net/clock.h"

namespace tw::gateway {
namespace {

/// A turn starts no more often, so that a busy thread wakes once for many datagrams. Pending connections get
/// this long at a time, and then none for as long as they took.
constexpr Duration kGatewayTurn = 500us;
constexpr Duration kGatewayReviewPeriod = 250ms;

/// A connection takes up to two descriptors. Those without a ticket get a quarter of all, and spares
/// leave another eighth free.
Limits affordable(const Settings& settings) {
  rlimit files{};
  net::checked(getrlimit(RLIMIT_NOFILE, &files), "cannot read the limit on open files");
  const std::size_t places = files.rlim_cur / 2 / settings.threads;
  return {settings.limits.tunnels, std::min(std::max<std::size_t>(places / 4, 1), settings.limits.pending),
          std::min(places / 8 * 5, settings.limits.tunnels)};
}

}  // namespace

/// One thread, with listeners and connections of its own.
class Worker {
 public:
  Worker(const Settings& settings, const Terms& terms, const Listing& listing)
      : shared_{terms, {}, net::now()},
        connections_(shared_, affordable(settings)),
        websockets_(settings.bind, settings.threads > 1, connections_) {
    if (terms.credentials) quic_.emplace(open_quic_port(settings.bind, settings.threads), connections_);
    shared_.directory.follow(listing);
  }

  void start() {
    thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
  }
  void stop() { thread_.request_stop(); }

  void use(const Terms& terms) {
    const std::lock_guard lock(mutex_);
    next_terms_ = terms;
  }

  void follow(std::shared_ptr<const Listing> listing) {
    const std::lock_guard lock(mutex_);
    next_listing_ = std::move(listing);
  }

  [[nodiscard]] Figures figures() {
    const std::lock_guard lock(mutex_);
    return figures_;
  }

  [[nodiscard]] Instant reviewed_at() {
    const std::lock_guard lock(mutex_);
    return figures_at_;
  }

 private:
  void run(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const Instant began = shared_.now = net::now();
      if (began >= reviewed_at_ + kGatewayReviewPeriod) review();
      shared_.tunnels.serve();
      finish_turn();
      spent_on_tunnels_ += shared_.now - began;
      if (shared_.now >= pending_at_) serve_pending();
      const Instant timer = finish_turn();
      net::sleep_until(began + kGatewayTurn);
      wait(std::min(timer, reviewed_at_ + kGatewayReviewPeriod));
    }
    connections_.close_all();
    finish_turn();
  }

  /// Returns when the next timer is due.
  Instant finish_turn() {
    const Instant timer = quic_ ? quic_->finish_turn() : kNever;
    connections_.sweep();
    shared_.now = net::now();
    return timer;
  }

  [[nodiscard]] bool has_pending_packets() const { return quic_ && quic_->has_pending(); }

  void serve_pending() {
    if (const std::lock_guard lock(mutex_); next_terms_) shared_.terms = *std::exchange(next_terms_, {});
    const Instant began = shared_.now;
    for (bool more = true; more && shared_.now < began + kGatewayTurn; shared_.now = net::now()) {
      if (has_pending_packets()) quic_->serve_one_pending();
      more = shared_.pending.serve(1) > 0 || has_pending_packets();
      connections_.sweep();
    }
    pending_at_ = shared_.now + (shared_.now - began);
  }

  void wait(Instant until) {
    const Instant now = net::now();
    const bool may_serve_pending = now >= pending_at_;
    if (!may_serve_pending || has_pending_packets()) until = std::min(until, pending_at_);
    std::array<pollfd, 2> sets{
        {{shared_.tunnels.descriptor(), POLLIN}, {shared_.pending.descriptor(), POLLIN}}};
    const timespec patience = net::to_timespec(std::max(until - now, Duration{}));
    ppoll(sets.data(), may_serve_pending ? 2 : 1, &patience, nullptr);
  }

  void review() {
    const double busy = to_seconds(std::exchange(spent_on_tunnels_, {})) /
                        to_seconds(shared_.now - std::exchange(reviewed_at_, shared_.now));
    shared_.figures.busy += (busy - shared_.figures.busy) / 4;
    std::unique_lock lock(mutex_);
    const std::shared_ptr<const Listing> listing = std::exchange(next_listing_, nullptr);
    lock.unlock();
    connections_.review(listing && shared_.directory.follow(*listing));
    lock.lock();
    figures_ = shared_.figures;
    figures_at_ = shared_.now;
  }

  Shared shared_;
  Connections connections_;
  WebSocketListener websockets_;
  std::optional<QuicListener> quic_;
  Instant reviewed_at_ = kLongAgo;
  Instant pending_at_ = kLongAgo;  ///< When pending connections may next be served.
  Duration spent_on_tunnels_{};

  std::mutex mutex_;  ///< For the next four.
  std::optional<Terms> next_terms_;
  std::shared_ptr<const Listing> next_listing_;
  Figures figures_;
  Instant figures_at_ = kLongAgo;
  std::jthread thread_;
};

Gateway::Gateway(const Settings& settings, const Terms& terms, const Listing& listing) {
  while (workers_.size() < settings.threads)
    workers_.push_back(std::make_unique<Worker>(settings, terms, listing));
}

Gateway::~Gateway() {
  for (const auto& worker : workers_) worker->stop();
}

void Gateway::start() {
  for (const auto& worker : workers_) worker->start();
}

void Gateway::follow(const Listing& listing) {
  const auto shared = std::make_shared<const Listing>(listing);
  for (const auto& worker : workers_) worker->follow(shared);
}

void Gateway::use(const Terms& terms) {
  for (const auto& worker : workers_) worker->use(terms);
}

Figures Gateway::figures() const {
  Figures sum;
  for (const auto& worker : workers_) sum += worker->figures();
  return sum;
}

Instant Gateway::reviewed_at() const {
  Instant oldest = kNever;
  for (const auto& worker : workers_) oldest = std::min(oldest, worker->reviewed_at());
  return oldest;
}

}  // namespace tw::gateway
