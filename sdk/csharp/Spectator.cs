using System;

namespace Tidewater {

  /// <summary>A match seen from outside. Each member is its namesake in tidewater/spectator.h.</summary>
  public sealed class Spectator : IDisposable {
    readonly SpectatorHandle handle;

    /// <exception cref="TidewaterException">The ticket cannot be used.</exception>
    public Spectator(string ticket) {
      handle = Native.Open<SpectatorHandle>(Native.tw_spectator_open, ticket, Multipath.Auto);
    }

    public SpectatorStatus Status {
      get {
        SpectatorStatus status;
        Native.tw_spectator_get_status(handle, out status);
        return status;
      }
    }

    public MatchBuild Build {
      get {
        MatchBuild build;
        Native.tw_spectator_get_build(handle, out build);
        return build;
      }
    }

    /// <summary>Before the first Update. If it returns false, that closes with WrongBuild.</summary>
    public bool Understand(string game, uint oldest, uint newest) {
      return Native.tw_spectator_understand(handle, Native.Utf8(game), oldest, newest) != 0;
    }

    public void Update(long nowNs) => Native.tw_spectator_update(handle, nowNs);
    public bool Screen(long nowNs, out Screen screen) => Native.tw_spectator_screen(handle, nowNs,
                                                                                    out screen) != 0;
    public void Dispose() => handle.Dispose();

    public bool Poll(out ClientEvent next) {
      Native.Event lent;
      bool found = Native.tw_spectator_poll(handle, out lent) != 0;
      next = found ? new ClientEvent(ref lent, handle) : default(ClientEvent);
      return found;
    }
  }

}
