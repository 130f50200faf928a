// The part of m3u8-parser that the tests use. The package has no types of its own.
declare module "m3u8-parser" {
  export interface Segment {
    uri: string;
    duration: number;
    timeline: number;
    discontinuity?: boolean;
    programDateTime?: number;
    dateTimeObject?: Date;
    map?: { uri: string };
    key?: { method: string; uri: string; iv?: Uint32Array };
    cueOut?: string;
    cueOutCont?: string;
    cueIn?: string;
  }

  export interface Manifest {
    segments: Segment[];
    targetDuration?: number;
    mediaSequence?: number;
    discontinuitySequence?: number;
    endList?: boolean;
    skip?: { skippedSegments: number };
    dateRanges?: { id: string }[];
    contentSteering?: { serverUri: string };
    playlists?: { uri: string; attributes: Record<string, any> }[];
    mediaGroups?: Record<string, Record<string, Record<string, { uri?: string; language?: string }>>>;
  }

  export class Parser {
    manifest: Manifest;
    on(event: string, listener: (detail: { message: string }) => void): void;
    push(text: string): void;
    end(): void;
  }
}
