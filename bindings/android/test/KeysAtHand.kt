import android.os.Looper
import androidx.media3.common.C
import androidx.media3.common.Format
import androidx.media3.exoplayer.analytics.PlayerId
import androidx.media3.exoplayer.drm.DrmSession
import androidx.media3.exoplayer.drm.DrmSessionEventListener.EventDispatcher
import androidx.media3.exoplayer.drm.DrmSessionManager

/** Stands in for a device's DRM, which Robolectric lacks. It has every key, and decrypts nothing. */
object KeysAtHand : DrmSessionManager, DrmSession {
    /** How often the player has met encrypted media with its DRM data. */
    @Volatile var sessions = 0

    override fun setPlayer(looper: Looper, id: PlayerId) {}
    override fun getCryptoType(format: Format) = if (format.drmInitData == null) C.CRYPTO_TYPE_NONE else C.CRYPTO_TYPE_FRAMEWORK
    override fun acquireSession(events: EventDispatcher?, format: Format) = format.drmInitData?.let { also { sessions++ } }

    override fun getState() = DrmSession.STATE_OPENED_WITH_KEYS
    override fun getError() = null
    override fun getSchemeUuid() = C.WIDEVINE_UUID
    override fun getCryptoConfig() = null
    override fun queryKeyStatus() = null
    override fun getOfflineLicenseKeySetId() = null
    override fun requiresSecureDecoder(mimeType: String) = false
    override fun acquire(events: EventDispatcher?) {}
    override fun release(events: EventDispatcher?) {}
}
