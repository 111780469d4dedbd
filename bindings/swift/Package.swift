// swift-tools-version:5.10
import PackageDescription

let package = Package(
    name: "Swarmcast",
    platforms: [.iOS(.v15), .macOS(.v13), .tvOS(.v15)],
    products: [.library(name: "Swarmcast", targets: ["Swarmcast"])],
    targets: [
        .binaryTarget(name: "SwarmcastFFI", path: "SwarmcastFFI.xcframework"),
        .target(name: "Swarmcast", dependencies: ["SwarmcastFFI"]),
    ]
)
