#include "lab/trial/backend.h"

#include "net/clock.h"

namespace tw::lab {

void Backend::call(Queue queue, RelayNumber relay, Call call, Reply reply) {
  WorkPool& pool = queue == Queue::kChanges ? changes_ : reads_;
  pool.add([this, relay, call = std::move(call), reply = std::move(reply)] {
    std::unique_ptr<api::Client> client = borrow(relay);
    api::Answer answer = call(*client);
    give_back(relay, std::move(client));
    return [this, relay, reply, answer = std::move(answer)] {
      if (answer.status == 0 || answer.code() == "unavailable") failed_at_[relay] = net::now();
      reply(answer);
    };
  });
}

void Backend::poll() {
  changes_.run_sequels();
  reads_.run_sequels();
}

std::unique_ptr<api::Client> Backend::borrow(RelayNumber relay) {
  const std::lock_guard lock(mutex_);
  if (idle_[relay].empty()) {
    return std::make_unique<api::Client>(
        api::Client::Settings{mesh_.relays[relay].api_url(), mesh_.token, timeout_});
  }
  std::unique_ptr<api::Client> client = std::move(idle_[relay].back());
  idle_[relay].pop_back();
  return client;
}

void Backend::give_back(RelayNumber relay, std::unique_ptr<api::Client> client) {
  const std::lock_guard lock(mutex_);
  if (idle_[relay].size() < kIdleConnectionsMax) idle_[relay].push_back(std::move(client));
}

}  // namespace tw::lab
