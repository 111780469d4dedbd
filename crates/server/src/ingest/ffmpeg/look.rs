//! How a file's picture is to be shown, which its container may say and its video may not. MPEG-TS
//! has no place for that, so it is written into the video's own headers. See journal 4201.

use swarmcast_media::Display;

/// ffmpeg's names for the codes of ITU-T H.273, which each has at its number.
const PRIMARIES: &str =
    "- bt709 - - bt470m bt470bg smpte170m smpte240m film bt2020 smpte428 smpte431 smpte432";
const TRANSFERS: &str = "- bt709 - - bt470m bt470bg smpte170m smpte240m linear log100 log316 iec61966-2-4 \
    bt1361e iec61966-2-1 bt2020-10 bt2020-12 smpte2084 smpte428 arib-std-b67";
const MATRICES: &str = "gbr bt709 - - fcc bt470bg smpte170m smpte240m ycgco bt2020nc bt2020c smpte2085 \
    chroma-derived-nc chroma-derived-c ictcp";
/// Matroska gives proportions in whole pixels, so those that differ by less than this are the same.
const ASPECT_TOLERANCE: f64 = 0.01;
/// How ffmpeg's lines begin for what else a container may say, and what that is to the broadcaster.
const UNCARRIED: [(&str, &str); 5] = [
    ("Frame cropping", Display::CROPPING),
    ("stereo3d", "the file's mark of 3D"),
    ("spherical", "the file's mark of 360° video"),
    ("Mastering Display", "the HDR metadata in the file's container"),
    ("DOVI", "the file's Dolby Vision"),
];

/// What ffmpeg says of one track of video.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Look {
    /// The width of one pixel, and its height.
    pixel_aspect: Option<[u32; 2]>,
    /// Its colours, as options of the filters `h264_metadata` and `hevc_metadata`.
    settings: Vec<String>,
    pub is_rotated: bool,
    /// What those filters cannot say.
    pub uncarried: Vec<&'static str>,
}

impl Look {
    /// From a description such as `h264 (High), yuv420p(pc, bt709), 720x576 [SAR 1:1 DAR 5:4], SAR 64:45 DAR 16:9`.
    pub fn parse(description: &str) -> Self {
        let mut settings = Vec::new();
        // The last is the container's, if that has its own.
        let ratio =
            description.rsplit_once("SAR ").and_then(|it| it.1.split(' ').next()?.split_once(':'));
        let pixel_aspect =
            ratio.and_then(|(wide, high)| Some([wide.parse().ok()?, high.parse().ok()?]));
        let pixels =
            description.split_once(", ").and_then(|it| it.1.split_once(')')?.0.split_once('('));
        for word in pixels.iter().flat_map(|(_, words)| words.split(", ")) {
            settings.extend((word == "pc").then(|| "video_full_range_flag=1".into()));
            // One name stands for all three.
            let fields = [
                ("matrix_coefficients", MATRICES),
                ("colour_primaries", PRIMARIES),
                ("transfer_characteristics", TRANSFERS),
            ];
            for ((field, names), name) in fields.into_iter().zip(word.split('/').cycle()) {
                let code = names.split(' ').position(|it| it == name);
                settings.extend(code.map(|code| format!("{field}={code}")));
            }
        }
        Self { settings, pixel_aspect, ..Self::default() }
    }

    /// Takes each line that follows that description.
    pub fn note(&mut self, line: &str) {
        let degrees = line.split_once("matrix: rotation of ").and_then(|it| it.1.split(' ').next());
        self.is_rotated |=
            degrees.and_then(|it| it.parse().ok()).is_some_and(|it: f64| it.abs() >= 1.0);
        let is_said = |start: &str| line.starts_with(start) && !line.starts_with("stereo3d: 2D");
        self.uncarried.extend(UNCARRIED.iter().filter(|it| is_said(it.0)).map(|it| it.1));
    }

    /// The options with which one of those filters gives a `copy` what it lacks, if it lacks anything.
    pub fn missing_from(&self, copy: &Self) -> Option<String> {
        let ratio = |[wide, high]: [u32; 2]| f64::from(wide) / f64::from(high);
        let copied = copy.pixel_aspect.map_or(1.0, ratio);
        let aspect =
            self.pixel_aspect.filter(|&it| (ratio(it) / copied - 1.0).abs() > ASPECT_TOLERANCE);
        let aspect = aspect.map(|[wide, high]| format!("sample_aspect_ratio={wide}/{high}"));
        let colours = self.settings.iter().filter(|it| !copy.settings.contains(it)).cloned();
        Some(Vec::from_iter(aspect.into_iter().chain(colours)).join(":"))
            .filter(|it| !it.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_is_given_only_what_it_lacks() {
        let missing = |file: &str, copy: &str| Look::parse(file).missing_from(&Look::parse(copy));
        let plain = "h264 (High) (avc1 / 0x31637661), yuv420p(progressive), 720x576 [SAR 1:1 DAR 5:4], 25 fps";
        let wide =
            "h264 (High), yuv420p(tv, bt709, top first), 720x576 [SAR 64:45 DAR 16:9], 25 fps";
        assert_eq!([missing(plain, plain), missing(wide, wide)], [None, None]);
        assert_eq!(
            missing("h264, yuvj420p(pc, bt2020nc/unknown/arib-std-b67), 720x576 [SAR 1:1 DAR 5:4], SAR 64:45 DAR 16:9", plain).unwrap(),
            "sample_aspect_ratio=64/45:video_full_range_flag=1:matrix_coefficients=9:transfer_characteristics=18"
        );
        assert_eq!(missing(&wide.replace("25 fps", "SAR 853:600 DAR 853:480"), wide), None);
        let squared = wide.replace("25 fps", "SAR 1:1 DAR 5:4");
        assert_eq!(missing(&squared, wide).unwrap(), "sample_aspect_ratio=1/1");
    }
}
