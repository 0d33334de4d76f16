package dev.shunter.core.datetime;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The time zone abbreviations of the session's zone, and those that PostgreSQL accepts by default.
 */
final class ZoneAbbreviations {
  private static final Map<String, ZoneId> DEFAULT_ZONES =
      parseEntries(
          """
      -10=hst,taht -09:30=mart -09=akst,gamt -08=akdt,pst -07=mst,pdt -06=cst,galt,mdt
      -05=act,cdt,cot,est,pet -04=amt,ast,bot,edt -03:30=nft,nst
      -03=adt,bra,brt,clst,gft,pmst,pyst,uyt,wgt -02:30=ndt -02=brst,fnt,pmdt,uyst,wgst
      -01=azot,egt,fnst Z=azost,egst,gmt,uct,ut,utc,wet,z,zulu +01=bst,cet,met,mez,wat,wetdst
      +02=bdst,cest,cetdst,eet,ist,mest,mesz,metdst,sast +03=eat,eest,eetdst,fet,idt +03:30=irt
      +04=msd,mut,ret,sct +04:30=aft +05=must,mvt,pkt,tft,tjt,uzt +05:45=npt
      +06=almt,bdt,btt,kgst,pkst,uzst,xjt,yekst +06:30=mmt +07=almst,cxt,ict,wast
      +08=awst,bnt,bort,cct,hkt,myt,pht,wadt +08:45=acwst +09=awsst,jayt,jst,kst,pwt,ulast,wdt
      +09:30=acst,cast +10=aest,chut,ddut,kdt,ligt,mpt,pgt,trut,yapt
      +10:30=acdt,acsst,cadt,lhst,sadt +11=aedt,aesst,pont,vut
      +12=fjt,gilt,mht,nzst,nzt,tvt,wakt,wft +12:45=chast +13=fjst,nzdt,tot +13:45=chadt
      America/Argentina/Buenos_Aires=arst,art America/Asuncion=pyt America/Caracas=vet
      America/Guyana=gyt America/Santiago=clt Antarctica/Davis=davt Antarctica/Mawson=mawt
      Asia/Anadyr=anast,anat Asia/Ashgabat=tmt Asia/Baku=azst,azt Asia/Bishkek=kgt
      Asia/Colombo=lkt Asia/Irkutsk=irkst,irkt Asia/Kamchatka=petst,pett
      Asia/Krasnoyarsk=krast,krat Asia/Magadan=magst,magt Asia/Novosibirsk=novst,novt
      Asia/Omsk=omsst,omst Asia/Singapore=sgt Asia/Tbilisi=gest,get Asia/Ulaanbaatar=ulat
      Asia/Vladivostok=vlast,vlat Asia/Yakutsk=yakst,yakt Asia/Yekaterinburg=yekt
      Asia/Yerevan=amst Atlantic/Stanley=fkst,fkt Australia/Lord_Howe=lhdt Europe/Moscow=msk
      Europe/Volgograd=volt Indian/Chagos=iot Pacific/Easter=easst,east Pacific/Fakaofo=tkt
      Pacific/Kiritimati=lint Pacific/Kosrae=kost Pacific/Niue=nut Pacific/Rarotonga=ckt
      """);

  private static final Set<String> DAYLIGHT_SAVING_NAMES =
      Set.of(
          """
          acdt acsst adt aedt aesst akdt almst awsst azost bdst brst bst cadt cdt cest cetdst
          chadt clst edt eest eetdst egst fjst fnst idt kdt kgst mdt mest mesz metdst msd must
          ndt nzdt pdt pkst pmdt pyst sadt ulast uyst uzst wadt wdt wetdst wgst yekst"""
              .split("\\s"));

  /** Before this time Moscow had a summer time, which MSK does not denote. */
  private static final long MOSCOW_SUMMER_TIME_END =
      DateTimes.convertToTimestamp(DateTimes.createDate(2011, 1, 1));

  private static final long MOSCOW_SKIPPED_HOUR = DateTimes.createDate(2011, 3, 27) * 24 + 2;

  private ZoneAbbreviations() {}

  /**
   * Returns what {@code lowerCaseName} means around {@code timestamp}, or null if it is unknown.
   */
  static @Nullable ZoneId findZone(String lowerCaseName, ZoneId sessionZone, long timestamp) {
    if (lowerCaseName.equals("msk")) {
      if (timestamp < MOSCOW_SUMMER_TIME_END) {
        return ZoneOffset.ofHours(3);
      }
      // With an abbreviation, a local time in the skipped hour takes the later offset.
      if (timestamp / DateTimes.MICROSECONDS_PER_HOUR == MOSCOW_SKIPPED_HOUR) {
        return ZoneOffset.ofHours(4);
      }
    } else if (ZoneDatabase.Archive.findZone(sessionZone.getId()) instanceof ZoneFile file
        && file.findOffset(lowerCaseName, timestamp / DateTimes.MICROSECONDS_PER_SECOND)
            instanceof ZoneOffset offset) {
      return offset;
    }
    return DEFAULT_ZONES.get(lowerCaseName);
  }

  /** Tests whether a known abbreviation has always meant one offset, without daylight saving. */
  static boolean isFixedStandardTime(String lowerCaseName, ZoneId sessionZone) {
    if (ZoneDatabase.Archive.findZone(sessionZone.getId()) instanceof ZoneFile file
        && file.findOffset(lowerCaseName, 0) != null) {
      return file.isFixedStandardTime(lowerCaseName);
    }
    return DEFAULT_ZONES.get(lowerCaseName) instanceof ZoneOffset
        && !DAYLIGHT_SAVING_NAMES.contains(lowerCaseName);
  }

  private static Map<String, ZoneId> parseEntries(String text) {
    Map<String, ZoneId> zones = new HashMap<>();
    for (String entry : text.strip().split("\\s+", -1)) {
      String[] words = entry.split("[=,]", -1);
      Arrays.stream(words).skip(1).forEach(name -> zones.put(name, ZoneId.of(words[0])));
    }
    return zones;
  }
}
