// The structures of tidewater/client.h and tidewater/spectator.h, which say what each field means.
// An IntPtr points into the library's memory, and is good until the next Update, Poll or Dispose.
// Everything else is a copy, which may be kept.
using System;
using System.Runtime.InteropServices;

namespace Tidewater {

  public enum Multipath : byte { Auto, Always, Never }
  public enum IfLate { Refuse, Move }
  public enum SubmitStatus { Submitted, Full, NotPlaying, TooLarge }
  public enum Fate : uint { Applied, Moved, TooLate, TooFarAhead, OutOfOrder, MatchOver }
  public enum MatchEventKind : byte { PlayerJoined, PlayerLeft, PlayerTimedOut, GameEvent }
  public enum EndReason : uint {
    Finished,
    ByBackend,
    Expired,
    Abandoned,
    TooLong,
    Nondeterministic,
    GameFault
  }
  public enum EventKind : uint {
    Joined,
    Frame,
    Confirmed,
    Verdict,
    Match,
    Gap,
    Lead,
    Closed,
    Command,
    NoWayIn
  }
  public enum SpectatorPhase : uint { Seeking, Waiting, Watching, Closed }

  public enum CloseCause : uint {
    Saved,
    Left,
    Replaced,
    PresumedLost,
    NoSuchMatch,
    Unreachable,
    Revoked,
    NoView,
    DatagramsTooLarge,
    WrongBuild
  }

  [StructLayout(LayoutKind.Sequential)]
  public struct MatchInfo {
    [MarshalAs(UnmanagedType.ByValTStr, SizeConst = 33)]
    public string Match;
    public byte Player, Team;
    public uint PlayerCount, TickRate, ViewBytes;
  }

  [StructLayout(LayoutKind.Sequential)]
  public struct MatchBuild {
    [MarshalAs(UnmanagedType.ByValTStr, SizeConst = 33)]
    public string Game;
    [MarshalAs(UnmanagedType.ByValTStr, SizeConst = 33)]
    public string Version;
    public uint Dialect;
  }

  [StructLayout(LayoutKind.Sequential)]
  public struct Verdict {
    public uint Seq;
    public Fate Fate;
    public uint Stamp, LateTicks;
  }

  [StructLayout(LayoutKind.Sequential)]
  public struct CommandVerdict {
    public uint Number, Tick;
  }

  public struct Joined {
    public uint NextSeq, FirstTick, EarlierVerdictCount, NextCommand;
    readonly Verdict[] earlierVerdicts;

    internal Joined(Native.Joined lent) {
      NextSeq = lent.NextSeq;
      FirstTick = lent.FirstTick;
      EarlierVerdictCount = lent.EarlierVerdictCount;
      NextCommand = lent.NextCommand;
      earlierVerdicts = EarlierVerdictCount == 0 ? null : new Verdict[EarlierVerdictCount];
      for (int index = 0; index < EarlierVerdictCount; ++index) {
        IntPtr verdict = lent.EarlierVerdicts + index * Marshal.SizeOf<Verdict>();
        earlierVerdicts[index] = Marshal.PtrToStructure<Verdict>(verdict);
      }
    }

    public Verdict EarlierVerdict(int index) {
      if (index < 0 || index >= EarlierVerdictCount) throw new ArgumentOutOfRangeException(nameof(index));
      return earlierVerdicts[index];
    }
  }

  [StructLayout(LayoutKind.Sequential)]
  public struct Frame {
    public uint Epoch, Number, Head, CorrectedFrom, ReplayedTicks;
    public IntPtr View;
  }

  [StructLayout(LayoutKind.Sequential)]
  public struct Confirmed {
    public uint Epoch, Tick;
    int final;
    public IntPtr View;

    public bool Final => final != 0;
  }

  [StructLayout(LayoutKind.Sequential)]
  public struct MatchEvent {
    public uint Number, Tick;
    public MatchEventKind Kind;
    public byte Player;
    public IntPtr Bytes;
    public uint Size;
  }

  [StructLayout(LayoutKind.Sequential)]
  public struct Gap {
    public uint From, To;
  }

  [StructLayout(LayoutKind.Sequential)]
  public struct Lead {
    public uint Seq;
    public int LeadUs;
  }

  public struct Closed {
    public CloseCause Cause;
    public EndReason Reason;
    public uint FinalTick;

    internal Closed(Native.Closed lent) {
      Cause = lent.Cause;
      Reason = lent.Reason;
      FinalTick = lent.FinalTick;
      Message = Native.Text(lent.Message);
      Outcome = Native.Text(lent.Outcome);
    }

    public string Message { get; }
    public string Outcome { get; }
  }

  /// <summary>Kind names the one member that is set. Skip kinds that you don't know.</summary>
  public struct ClientEvent {
    public EventKind Kind;
    public long ArrivedNs;
    public Joined Joined;
    public Frame Frame;
    public Confirmed Confirmed;
    public Verdict Verdict;
    public MatchEvent Match;
    public Gap Gap;
    public Lead Lead;
    public Closed Closed;
    public CommandVerdict Command;
    public string NoWayIn;

    internal ClientEvent(ref Native.Event lent, Handle lender) : this() {
      Kind = lent.Kind;
      ArrivedNs = lent.ArrivedNs;
      if (Kind == EventKind.Joined) Joined = new Joined(lent.Joined);
      if (Kind == EventKind.Frame) Frame = lent.Frame;
      if (Kind == EventKind.Confirmed) Confirmed = lent.Confirmed;
      if (Kind == EventKind.Verdict) Verdict = lent.Verdict;
      if (Kind == EventKind.Match) Match = lent.Match;
      if (Kind == EventKind.Gap) Gap = lent.Gap;
      if (Kind == EventKind.Lead) Lead = lent.Lead;
      if (Kind == EventKind.Closed) Closed = new Closed(lent.Closed);
      if (Kind == EventKind.Command) Command = lent.Command;
      if (Kind == EventKind.NoWayIn) NoWayIn = Native.Text(lent.NoWayIn);
      GC.KeepAlive(lender);  // Its finalizer frees what is being copied.
    }
  }

  [StructLayout(LayoutKind.Sequential)]
  public struct Screen {
    public uint Tick, FromTick, ToTick;
    public float Fraction;
    public IntPtr FromView, ToView;
  }

  public enum WorldStatus : uint { Predicted, Fetching, NotShared }

  [StructLayout(LayoutKind.Sequential)]
  public struct WholeWorld {
    public Screen Screen;
    public IntPtr State, MistakenView, CorrectedView;
    public WorldStatus Status;
    public uint PredictedTicks, Steps, Mismatches;
  }

  [StructLayout(LayoutKind.Sequential)]
  public struct Stats {
    public ulong BytesSent, BytesReceived, DatagramsSent, DatagramsReceived, DatagramsDropped,
        DatagramsDuplicated;
    public ulong Frames, FramesMissed;
    public uint OpenInputs, Epoch, Authority, ViaRelay, ViaInterface, PathChanges, RttUs;
    public int TargetLeadUs;
    public uint FrameStride, DownlinkLimited, DownlinkLossPermille, UplinkLimited, UplinkQueueUs,
        DatagramBytesMax;
  }

  /// <summary>It leaves out the match's id, so that reading it every frame makes no garbage.</summary>
  [StructLayout(LayoutKind.Explicit)]
  public struct SpectatorStatus {
    [FieldOffset(36)]
    public uint DelayS;
    [FieldOffset(40)]
    public SpectatorPhase Phase;
    [FieldOffset(44)]
    public uint WaitMs;
    [FieldOffset(48)]
    public uint PlayerCount;
    [FieldOffset(52)]
    public uint TickRate;
    [FieldOffset(56)]
    public uint ViewBytes;
    [FieldOffset(60)]
    public uint Relay;
    [FieldOffset(64)]
    public uint RelayChanges;
    [FieldOffset(72)]
    public ulong BytesSent;
    [FieldOffset(80)]
    public ulong BytesReceived;
  }

}
